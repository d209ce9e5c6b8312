package routing

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// FindSubscription returns nil unless settings, which may be nil, has a subscription with name.
func FindSubscription(settings *keelsonv1.TableSettings, name string) *keelsonv1.Subscription {
	for _, subscription := range settings.GetSubscriptions() {
		if subscription.Name == name {
			return subscription
		}
	}
	return nil
}

// FindUndoneChange returns the name of a setting that request has changed to its value in committed, and that actual lacks.
// It returns "" if there is none.
func FindUndoneChange(request *keelsonv1.UpdateTableRequest, committed, actual *keelsonv1.TableSettings) string {
	for _, name := range [...]string{request.AddSubscription, request.RemoveSubscription} {
		if FindSubscription(committed, name).GetId() != FindSubscription(actual, name).GetId() {
			return "subscriptions"
		}
	}
	for _, name := range request.Fields {
		field := committed.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(name))
		if field != nil && !actual.ProtoReflect().Get(field).Equal(committed.ProtoReflect().Get(field)) {
			return name
		}
	}
	return ""
}
