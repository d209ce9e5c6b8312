package security

import "context"

type identityKey struct{}

// WithIdentity returns a context that carries the identity of an HTTP caller.
func WithIdentity(ctx context.Context, identity *Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, identity)
}

// GetIdentity returns the identity of WithIdentity. It is nil, which has all permissions, without TLS.
func GetIdentity(ctx context.Context) *Identity {
	identity, _ := ctx.Value(identityKey{}).(*Identity)
	return identity
}
