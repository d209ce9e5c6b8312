package activation

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Clients encode one request in several ways, and releases up to 0.3.0 store and compare the hash of the encoding.

// setSendHash makes an omitted delay equal to a delay of 0.
func setSendHash(operation *kv.Operation, body *keelsonv1.SendRequest) {
	computeHash := func(delay *durationpb.Duration) uint64 {
		return kv.HashBody(&wire.Request{
			Send: &keelsonv1.SendRequest{Type: body.Type, Method: body.Method, Input: body.Input, Delay: delay},
		})
	}
	operation.BodyHash = computeHash(body.Delay)
	operation.IsEquivalentHash = func(storedHash uint64) bool {
		return body.Delay.AsDuration() == 0 &&
			(storedHash == computeHash(nil) || storedHash == computeHash(&durationpb.Duration{}))
	}
}

// setChangeHash omits the table's name, which a restore can change. body is decoded from invocation.
func setChangeHash(operation *kv.Operation, primary *primaryState, invocation *wire.Invocation, body changeRequest) {
	computeHash := func(table string) uint64 {
		renamed := proto.CloneOf(body)
		message := renamed.ProtoReflect()
		message.Set(message.Descriptor().Fields().ByName("table"), protoreflect.ValueOfString(table))
		return kv.HashBody(&wire.Invocation{Method: invocation.Method, Body: makeBodyResponse(renamed).Body})
	}
	operation.BodyHash = computeHash("")
	origin := primary.GetTable().GetSettings().GetOrigin()
	operation.MayHaveUnknownHash = origin != nil && origin.OriginalTableName == ""
	operation.IsEquivalentHash = func(storedHash uint64) bool {
		return storedHash == kv.HashBody(invocation) || storedHash == computeHash("") || storedHash == computeHash(routing.DefaultTableName) ||
			storedHash == computeHash(origin.GetOriginalTableName())
	}
}
