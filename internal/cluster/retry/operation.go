// Package retry decides when and where a client repeats a request. It is pure: time and randomness are passed in, so
// the client library and the simulator run the same rules.
//
// For each operation the caller creates an Operation and repeats: pick a node with Router.FindPrimary, call
// Operation.PrepareAttempt, send the request, and pass the result to HandleResponse or AbandonAttempt.
package retry

import (
	"math/rand/v2"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Bounds of the backoff, which doubles with each failed attempt.
const (
	minBackoff         = time.Millisecond
	maxBackoff         = 200 * time.Millisecond
	minOverloadBackoff = 8 * time.Millisecond
	maxOverloadBackoff = 500 * time.Millisecond
)

// Action is what the caller does after a response.
type Action uint8

const (
	// Finish returns the response, which is the operation's result.
	Finish Action = iota
	// FinishUnknown ends the operation with an unknown outcome. The response only supplies the message.
	FinishUnknown
	// Relocate passes Response.Primary to Router.ApplyHint. It retries at once if the primary is now another node, and
	// otherwise after DrawBackoff or as soon as the primary changes.
	Relocate
	// Throttle retries after DrawBackoff, once Budget.Withdraw succeeds.
	Throttle
	// RetryNow retries at once.
	RetryNow
)

// Operation is the retry state of one client operation.
type Operation struct {
	session      wire.Session
	isMutation   bool
	isReadOnly   bool
	uncertain    bool
	overloaded   bool
	failureCount int
	// clockOffset is the cluster's time minus the local time.
	clockOffset id.Time
	// partitionLead is the partition's issue time minus the cluster's time.
	partitionLead  id.Time
	clockCorrected bool
}

// Start resets o for a new operation. sequence must be unique for sessionID, and clockOffset is the latest result of
// GetClockOffset, or 0.
func (o *Operation) Start(request *wire.Request, sessionID, sequence uint64, clockOffset id.Time) {
	*o = Operation{isMutation: request.IsMutation(), isReadOnly: request.Call.GetReadOnly(), clockOffset: clockOffset}
	o.session.Id = sessionID
	o.session.Sequence = sequence
}

// PrepareAttempt sets request.Session, which points into o, and request.Retry.
func (o *Operation) PrepareAttempt(request *wire.Request, localTime id.Time) {
	request.Retry = o.uncertain
	if !o.isMutation || request.GetCallerRequestID() != "" {
		return
	}
	// While every earlier attempt is known to have applied nothing, the operation can take a new issue time. It then
	// has the whole deduplication retention, however long it has waited.
	if !o.uncertain {
		o.session.IssueTime = int64(localTime + o.clockOffset + o.partitionLead)
	}
	request.Session = &o.session
}

// AbandonAttempt records that an attempt was sent and its response will not be processed.
func (o *Operation) AbandonAttempt() { o.uncertain = o.isMutation && !o.isReadOnly }

// IsUncertain reports whether an attempt of a state-changing operation may have been applied.
func (o *Operation) IsUncertain() bool { return o.uncertain }

// SetPartitionLead applies the Response.PartitionTimeLead that an earlier operation on the partition has received.
func (o *Operation) SetPartitionLead(lead id.Time) { o.partitionLead = lead }

// GetClockOffset returns the estimated cluster's time minus the local time.
func (o *Operation) GetClockOffset() id.Time { return o.clockOffset }

// HandleResponse classifies the response to the latest attempt.
func (o *Operation) HandleResponse(response *wire.Response, localTime id.Time) Action {
	o.overloaded = response.Code == wire.Code_CODE_OVERLOADED
	switch response.Code {
	case wire.Code_CODE_OK:
		return Finish
	case wire.Code_CODE_INTERRUPTED:
		o.AbandonAttempt()
		return Relocate
	case wire.Code_CODE_NOT_PRIMARY, wire.Code_CODE_UNAVAILABLE:
		return Relocate
	case wire.Code_CODE_OVERLOADED:
		return Throttle
	case wire.Code_CODE_CLOCK_SKEW:
		o.partitionLead = id.Time(response.PartitionTimeLead)
		o.clockOffset = id.Time(response.PartitionTime) - o.partitionLead - localTime
		if o.clockCorrected {
			return Relocate
		}
		o.clockCorrected = true
		return RetryNow
	case wire.Code_CODE_FAILED_PRECONDITION, wire.Code_CODE_INVALID_ARGUMENT, wire.Code_CODE_NOT_FOUND,
		wire.Code_CODE_RESOURCE_EXHAUSTED, wire.Code_CODE_PERMISSION_DENIED, wire.Code_CODE_ALREADY_EXISTS,
		wire.Code_CODE_HANDLER_FAILED, wire.Code_CODE_DATA_LOSS:
		if o.uncertain && !response.Logged {
			return FinishUnknown
		}
		return Finish
	default: // CODE_OUTCOME_UNKNOWN, or a code of a later release.
		o.AbandonAttempt()
		return FinishUnknown
	}
}

// DrawBackoff counts a failure and returns the delay before the next attempt.
func (o *Operation) DrawBackoff(random *rand.Rand) time.Duration {
	o.failureCount++
	if o.overloaded {
		return ComputeBackoff(o.failureCount, minOverloadBackoff, maxOverloadBackoff, random)
	}
	return DrawRelocationBackoff(o.failureCount, random)
}

// DrawRelocationBackoff returns the delay after failureCount failures other than an overload.
func DrawRelocationBackoff(failureCount int, random *rand.Rand) time.Duration {
	return ComputeBackoff(failureCount, minBackoff, maxBackoff, random)
}

// ComputeBackoff returns a random delay between half of a bound and the bound. The bound is minimum for a
// failureCount of 1, and doubles up to maximum.
func ComputeBackoff(failureCount int, minimum, maximum time.Duration, random *rand.Rand) time.Duration {
	bound := DoubleDelay(minimum, failureCount-1, maximum)
	return bound/2 + time.Duration(random.Int64N(int64(bound/2)+1))
}

// DoubleDelay returns base doubled count times, and at most limit. count must not be negative.
func DoubleDelay(base time.Duration, count int, limit time.Duration) time.Duration {
	const maxDoublings = 20
	return min(base<<min(count, maxDoublings), limit)
}
