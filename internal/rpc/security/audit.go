package security

import (
	"fmt"
	"log/slog"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	adminServiceName = "keelson.v1.AdminService"
	// maxAuditTextBytes bounds the remote-controlled text in an audit record.
	maxAuditTextBytes = 1024
)

// AuditAdmin authorizes an AdminService invocation, and logs it if it changes state or is denied. The record is
// written before the action, so an action whose outcome is unknown is logged too.
func AuditAdmin(logger *slog.Logger, identity *Identity, remoteAddress string, invocation *wire.Invocation) error {
	err := identity.AuthorizeAdmin(invocation.Method)
	if logger != nil && (err != nil || !wire.IsReadOnlyMethod(invocation.Method)) {
		logger.Info("admin action", "audit", true, "identity", identity.GetName(), "remote", remoteAddress, "allowed", err == nil,
			"method", truncateText(invocation.Method), "request", truncateText(formatAdminRequest(invocation)))
	}
	return err
}

func truncateText(text string) string { return text[:min(len(text), maxAuditTextBytes)] }

func formatAdminRequest(invocation *wire.Invocation) string {
	undecoded := fmt.Sprintf("%d undecoded bytes", len(invocation.Body))
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(adminServiceName + "." + invocation.Method))
	method, isMethod := descriptor.(protoreflect.MethodDescriptor)
	if !isMethod {
		return undecoded
	}
	requestType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	if err != nil {
		return undecoded
	}
	request := requestType.New().Interface()
	if proto.Unmarshal(invocation.Body, request) != nil {
		return undecoded
	}
	for field := range request.ProtoReflect().Range {
		if options, _ := field.Options().(*descriptorpb.FieldOptions); options.GetDebugRedact() {
			request.ProtoReflect().Clear(field)
		}
	}
	return protojson.MarshalOptions{}.Format(request)
}
