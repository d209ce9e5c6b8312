package client

import (
	"context"
	"maps"

	"github.com/dilworth-freight/keelson/internal/base/limits"
)

// Propagator moves values, such as a trace context, between a context and the metadata of a message.
type Propagator interface {
	// InjectMetadata adds the values of ctx to metadata.
	InjectMetadata(ctx context.Context, metadata map[string]string)
	// ExtractMetadata returns a child of ctx with the values of metadata.
	ExtractMetadata(ctx context.Context, metadata map[string]string) context.Context
}

// WithPropagator makes Call and Send add the values of their context to Message.Metadata, whose own entries take precedence.
func WithPropagator(propagator Propagator) Option {
	return func(s *settings) error {
		s.propagator = propagator
		return nil
	}
}

func (c *Client) collectMetadata(ctx context.Context, message *Message) (map[string]string, error) {
	metadata := message.Metadata
	if propagator := c.cluster.propagator; propagator != nil {
		metadata = map[string]string{}
		propagator.InjectMetadata(ctx, metadata)
		maps.Copy(metadata, message.Metadata)
	}
	return metadata, validateMetadata(metadata)
}

// validateMetadata precedes the sending, because a node closes the connection for a request with very many entries.
func validateMetadata(metadata map[string]string) error {
	if err := limits.ValidateMetadata(metadata); err != nil {
		return &Error{Code: ErrInvalidArgument, Message: err.Error()}
	}
	return nil
}
