package security

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	adminServiceName = "keelson.v1.AdminService"
	// maxAuditTextBytes bounds the remote-controlled text in an audit record.
	maxAuditTextBytes = 1024
)

// ErrAuditBacklog refuses an allowed call, because it would run without its audit record.
var ErrAuditBacklog = errors.New("the call needs an audit record, and the node cannot write to its standard error")

// ConfirmingHandler is a slog.Handler whose Handle only queues a record.
type ConfirmingHandler interface {
	// HandleConfirmed blocks, and returns nil only if the record has left the process.
	HandleConfirmed(record slog.Record) error
	// IsFailing reports whether the latest write has failed or stalled.
	IsFailing() bool
}

// ListAuditWarnings returns a warning if the calls that need an audit record in logger are refused.
func ListAuditWarnings(logger *slog.Logger) []string {
	confirming, isQueued := logger.Handler().(ConfirmingHandler)
	if !isQueued || !logger.Enabled(context.Background(), slog.LevelInfo) || !confirming.IsFailing() {
		return nil
	}
	return []string{"The node cannot write to its standard error, so it refuses the calls that need an audit record."}
}

// NeedsAuditRecord reports whether AuditAdmin or AuditRequest can block for request.
func NeedsAuditRecord(request *wire.Request) bool {
	return request.Admin != nil && !wire.IsReadOnlyMethod(request.Admin.Method) ||
		request.Workflow != nil && formatDestructiveArguments(request.Workflow) != ""
}

// AuditAdmin authorizes an AdminService invocation, and logs it if it changes state or is denied. The record is
// written before the action, so an action whose outcome is unknown is logged too.
func (a *CallAuditor) AuditAdmin(caller Caller, invocation *wire.Invocation) error {
	const message = "admin action"
	listAttributes := func() []any { return []any{"request", truncateText(formatAdminRequest(invocation))} }
	err := caller.Identity.AuthorizeAdmin(invocation.Method)
	if err != nil {
		a.writeDenial(message, caller, invocation.Method, listAttributes)
	} else if !wire.IsReadOnlyMethod(invocation.Method) {
		return writeRecord(a.logger, message, caller, invocation.Method, true, listAttributes()...)
	}
	return err
}

// writeRecord returns ErrAuditBacklog if the log does not accept the record. For an allowed call it waits for the write.
func writeRecord(logger *slog.Logger, message string, caller Caller, method string, isAllowed bool, attributes ...any) error {
	if !logger.Enabled(context.Background(), slog.LevelInfo) {
		return nil
	}
	record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
	record.Add("audit", true, "identity", caller.Identity.GetName(), "remote", caller.RemoteAddress, "allowed", isAllowed,
		"method", truncateText(method))
	record.Add(attributes...)
	var err error
	if confirming, isQueued := logger.Handler().(ConfirmingHandler); isQueued && isAllowed {
		err = confirming.HandleConfirmed(record)
	} else {
		err = logger.Handler().Handle(context.Background(), record)
	}
	if err != nil {
		return ErrAuditBacklog
	}
	return nil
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
		if isSecretField(field) {
			request.ProtoReflect().Clear(field)
		}
	}
	return protojson.MarshalOptions{}.Format(request)
}

// isSecretField selects a backup's location, which has its key, and the page token that a verification derives from it. The
// option debug_redact would say that in the schema, but protoc before version 22 refuses it.
func isSecretField(field protoreflect.FieldDescriptor) bool {
	return field.Message() != nil && field.Message().FullName() == "keelson.v1.BackupLocation" ||
		field.Name() == "page_token" && field.Kind() == protoreflect.BytesKind
}
