package record

import (
	"cmp"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Control is a comparable wire.WorkflowControl, together with the existence of the state record.
//
// It counts the failures of the Run function, and those of the one message or timer that FailedCause identifies.
// FailureCount belongs to whichever has failed last. Calls run during a backoff and in a parked workflow, and can cancel or
// replace that timer.
type Control struct {
	Status       keelsonv1.WorkflowStatus
	FailureCount uint32
	// TimerCount includes delayed messages, and those include the RequestCount request records.
	TimerCount, RequestCount uint32
	// ReplyCount counts the inbox messages that are replies.
	ReplyCount            uint32
	Resident, RunFailed   bool
	HasState              bool
	MayBeResident         bool
	InboxHead, InboxTail  uint64
	WakeTime, RunWakeTime id.Time
	// MinTimerTime is at most the time of every live timer. It spares an activation the scan of its timers.
	MinTimerTime id.Time
	LastError    string
	FailedCause  string
	DeadLetterState
	// The saved counts hold the failures of the kind that FailureCount does not count.
	SavedMessageFailureCount, SavedRunFailureCount uint32
	// The failures of the message, or those of the Run function, are lost workers.
	HasMessageLoss, HasRunLoss bool
}

// InitialControl describes a workflow that does not exist.
var InitialControl = Control{Status: StatusRunning}

// IsStored reports whether the workflow exists.
func (c *Control) IsStored() bool { return *c != InitialControl }

// HasEnded reports whether the workflow has completed or was cancelled.
func (c *Control) HasEnded() bool { return c.Status == StatusCompleted || c.Status == StatusCancelled }

// GetWakeTimes returns the due time of each wake entry, or 0 in its place.
func (c *Control) GetWakeTimes() [2]id.Time { return [...]id.Time{c.WakeTime, c.RunWakeTime} }

// CountMessages returns the length of the inbox.
func (c *Control) CountMessages() uint64 { return c.InboxTail - c.InboxHead }

// CountMessagesWithoutReplies returns the part of the inbox that MaxInboxMessages bounds.
func (c *Control) CountMessagesWithoutReplies() uint64 {
	return c.CountMessages() - min(c.CountMessages(), uint64(c.ReplyCount))
}

// CountOpenRequests returns the number of requests whose reply step has not committed.
func (c *Control) CountOpenRequests() uint32 { return c.RequestCount + c.ReplyCount }

// GetVisibleStatus returns the status of listings and descriptions.
func (c *Control) GetVisibleStatus() keelsonv1.WorkflowStatus {
	if c.DeadLetterCount > 0 && *c == (Control{Status: StatusRunning, DeadLetterState: c.DeadLetterState}) {
		return StatusDeleted
	}
	return c.Status
}

// SelectSavedFailureCount returns the saved count of the Run function if isRun is set, and otherwise that of the message.
func (c *Control) SelectSavedFailureCount(isRun bool) *uint32 {
	if isRun {
		return &c.SavedRunFailureCount
	}
	return &c.SavedMessageFailureCount
}

// GetFailureCount returns the consecutive failures of the Run function if isRun is set, and otherwise of the message.
func (c *Control) GetFailureCount(isRun bool) uint32 {
	if c.FailureCount > 0 && c.RunFailed == isRun {
		return c.FailureCount
	}
	return *c.SelectSavedFailureCount(isRun)
}

// HasFailures reports whether a message or the Run function has failed.
func (c *Control) HasFailures() bool {
	return c.FailureCount > 0 || c.SavedMessageFailureCount > 0 || c.SavedRunFailureCount > 0
}

// SelectLoss returns whether the failures of the Run function, if isRun is set, or else of the message are lost workers.
func (c *Control) SelectLoss(isRun bool) *bool {
	if isRun {
		return &c.HasRunLoss
	}
	return &c.HasMessageLoss
}

// GetWakeAge returns the due time of the wake entry of the Run function, if isRun is set, or else of the next message. It
// returns 0 if that has not failed.
func (c *Control) GetWakeAge(isRun bool) id.Time {
	switch {
	case c.GetFailureCount(isRun) == 0:
		return 0
	case isRun:
		return cmp.Or(c.RunWakeTime, c.WakeTime)
	default:
		return c.WakeTime
	}
}

// SetBackoffEnd leaves the backoff of the other kind unchanged.
func (c *Control) SetBackoffEnd(isRun bool, endAge id.Time) {
	switch {
	case !c.Resident:
		c.WakeTime, c.RunWakeTime = endAge, 0
	case isRun:
		c.RunWakeTime = endAge
	default:
		c.WakeTime, c.RunWakeTime = endAge, cmp.Or(c.RunWakeTime, c.WakeTime)
	}
}

// ClearFailuresOfKind clears the failures of the Run function if isRun is set, and otherwise those of the message.
func (c *Control) ClearFailuresOfKind(isRun bool) {
	*c.SelectSavedFailureCount(isRun), *c.SelectLoss(isRun) = 0, false
	if !isRun {
		c.FailedCause = ""
	}
	if c.RunFailed == isRun {
		c.FailureCount = 0
		c.RunFailed = false
		c.LastError = ""
	}
}

// ClearFailures clears the failures of both kinds.
func (c *Control) ClearFailures() {
	c.ClearFailuresOfKind(false)
	c.ClearFailuresOfKind(true)
}

// CountTimers returns the number of timers and delayed messages that are no request records.
func (c *Control) CountTimers() uint32 { return c.TimerCount - min(c.TimerCount, c.RequestCount) }

// AddTimer counts a new timer, delayed message or request record.
func (c *Control) AddTimer(name string) {
	if c.TimerCount++; IsRequestName(name) {
		c.RequestCount++
	}
}

// subtractTimer is the inverse of AddTimer.
func (c *Control) subtractTimer(name string) {
	if DecrementCount(&c.TimerCount); IsRequestName(name) {
		DecrementCount(&c.RequestCount)
	}
}

// DecrementCount stops at 0, because a discard can delete records that a control record counts, or the reverse.
func DecrementCount[T uint32 | uint64](count *T) { *count -= min(*count, 1) }

// DecodeControl takes a KindControl record, which is empty only if it is absent. It leaves HasState unset.
func DecodeControl(data []byte) Control {
	if len(data) == 0 {
		return InitialControl
	}
	var stored wire.WorkflowControl
	assertDecoded(stored.UnmarshalVT(data), "a control record")
	return Control{
		Status: stored.Status, Resident: stored.Resident, InboxHead: stored.InboxHead, InboxTail: stored.InboxTail,
		TimerCount: stored.TimerCount, WakeTime: id.Time(stored.WakeTime), RunWakeTime: id.Time(stored.RunWakeTime),
		FailureCount: stored.FailureCount, LastError: stored.LastError, RunFailed: stored.RunFailed,
		FailedCause: string(stored.FailedCause), MayBeResident: stored.MayBeResident,
		SavedMessageFailureCount: stored.SavedMessageFailureCount, SavedRunFailureCount: stored.SavedRunFailureCount,
		HasMessageLoss: stored.HasMessageLoss, HasRunLoss: stored.HasRunLoss, RequestCount: stored.RequestCount,
		ReplyCount: stored.ReplyCount, MinTimerTime: id.Time(stored.MinTimerTime),
		DeadLetterState: DeadLetterState{stored.InboxBase, stored.DeadLetterVersion, stored.DeadLetterCount},
	}
}
