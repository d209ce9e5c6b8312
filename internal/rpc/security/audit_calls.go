package security

import (
	"fmt"
	"log/slog"
	"strings"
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

// CallAuditor creates the audit records of the calls outside AdminService. It is goroutine-safe and does no I/O.
type CallAuditor struct {
	denialLimiter      *rate.Limiter
	omittedDenialCount atomic.Uint64
}

// NewCallAuditor returns the auditor of one port.
func NewCallAuditor() *CallAuditor {
	return &CallAuditor{denialLimiter: rate.NewLimiter(deniedRecordsPerSecond, deniedRecordBurst)}
}

// Caller is the origin of a call.
type Caller struct {
	Identity      *Identity
	RemoteAddress string
}

// AuditRecord holds log attributes of a bounded size, which alias no request. It is nil if a call needs no record.
type AuditRecord []any

// WriteToLog logs the record, unless it is nil.
func (r AuditRecord) WriteToLog(logger *slog.Logger) {
	if r != nil {
		logger.Info("call", r...)
	}
}

func makeRecord(caller Caller, method string, isAllowed bool) AuditRecord {
	return AuditRecord{
		"audit", true, "identity", caller.Identity.GetName(), "remote", caller.RemoteAddress, "allowed", isAllowed,
		"method", strings.Clone(truncateText(method)),
	}
}

// MakeDenialRecord returns nil above the rate limit. The next record has the number of omitted denials.
func (a *CallAuditor) MakeDenialRecord(caller Caller, method string) AuditRecord {
	if !a.denialLimiter.Allow() {
		a.omittedDenialCount.Add(1)
		return nil
	}
	return append(makeRecord(caller, method, false), "omitted_denials", a.omittedDenialCount.Swap(0))
}

// MakeRequestRecord returns a record if request is destructive or denial, the result of its authorization, is an error.
func (a *CallAuditor) MakeRequestRecord(caller Caller, request *wire.Request, table string, denial error) AuditRecord {
	var record AuditRecord
	arguments := formatDestructiveArguments(request.Workflow)
	if denial != nil {
		record = a.MakeDenialRecord(caller, getMethodName(request))
	} else if arguments != "" {
		record = makeRecord(caller, getMethodName(request), true)
	}
	if record == nil {
		return nil
	}
	return append(record, "table", strings.Clone(truncateText(routing.ResolveTableName(table))), "request", arguments)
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
