package security

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// Any authenticated remote can cause denials at any rate, so their records are limited.
	deniedRecordsPerSecond, deniedRecordBurst = 10, 100
	maxAuditedLetterIDs                       = 100
)

// CallAuditor logs the audit records of calls. It is goroutine-safe.
type CallAuditor struct {
	logger             *slog.Logger
	denialLimiter      *rate.Limiter
	omittedDenialCount atomic.Uint64
}

// NewCallAuditor returns the auditor of one port.
func NewCallAuditor(logger *slog.Logger) *CallAuditor {
	return &CallAuditor{logger: logger, denialLimiter: rate.NewLimiter(deniedRecordsPerSecond, deniedRecordBurst)}
}

// Caller is the origin of a call.
type Caller struct {
	Identity      *Identity
	RemoteAddress string
}

// AuditDenial logs a denial, unless it is above the rate limit. The next record has the number of omitted denials.
func (a *CallAuditor) AuditDenial(caller Caller, method string, attributes ...any) {
	a.writeDenial("call", caller, method, func() []any { return attributes })
}

// writeDenial calls listAttributes, which may decode a request, only within the rate limit.
func (a *CallAuditor) writeDenial(message string, caller Caller, method string, listAttributes func() []any) {
	omittedCount := uint64(0)
	if a.denialLimiter.Allow() {
		omittedCount = a.omittedDenialCount.Swap(0)
		if writeRecord(a.logger, message, caller, method, false, append(listAttributes(), "omitted_denials", omittedCount)...) == nil {
			return
		}
	}
	a.omittedDenialCount.Add(omittedCount + 1)
}

// AuditRequest logs request if it is destructive or denial, the result of its authorization, is an error. The request
// may run if the result is nil.
func (a *CallAuditor) AuditRequest(caller Caller, request *wire.Request, table string, denial error) error {
	arguments := formatDestructiveArguments(request.Workflow)
	attributes := []any{"table", truncateText(routing.ResolveTableName(table)), "request", arguments}
	if denial != nil {
		a.AuditDenial(caller, getMethodName(request), attributes...)
	} else if arguments != "" {
		return writeRecord(a.logger, "call", caller, getMethodName(request), true, attributes...)
	}
	return denial
}

func getMethodName(request *wire.Request) string {
	switch {
	case request.Workflow != nil:
		return request.Workflow.Method
	case request.Write != nil:
		return "Write"
	case request.Call != nil:
		return "Call"
	case request.Send != nil:
		return "Send"
	case request.Get != nil:
		return "Get"
	case request.Scan != nil:
		return "Scan"
	default:
		return "ScanTable"
	}
}

// formatDestructiveArguments returns "" if invocation is nil, malformed or not destructive.
func formatDestructiveArguments(invocation *wire.Invocation) string {
	const workflowFormat = "type=%.256q id=%.1024q "
	switch invocation.GetMethod() {
	case "Cancel":
		if body := new(keelsonv1.CancelRequest); body.UnmarshalVTUnsafe(invocation.Body) == nil {
			return fmt.Sprintf(workflowFormat+"delete=%t", body.Type, body.Id, body.Delete)
		}
	case "Retry":
		if body := new(keelsonv1.RetryRequest); body.UnmarshalVTUnsafe(invocation.Body) == nil && body.SkipMessage {
			return fmt.Sprintf(workflowFormat+"skip_message=true", body.Type, body.Id)
		}
	case "DeleteDeadLetters":
		if body := new(keelsonv1.DeleteDeadLettersRequest); body.UnmarshalVTUnsafe(invocation.Body) == nil {
			letterIDs := body.DeadLetterIds[:min(len(body.DeadLetterIds), maxAuditedLetterIDs)]
			return fmt.Sprintf(workflowFormat+"dead_letter_ids=%.128q", body.Type, body.Id, letterIDs)
		}
	case "Purge":
		if body := new(keelsonv1.PurgeRequest); body.UnmarshalVTUnsafe(invocation.Body) == nil {
			return fmt.Sprintf("partition_key=%.1024q", body.PartitionKey)
		}
	}
	return ""
}
