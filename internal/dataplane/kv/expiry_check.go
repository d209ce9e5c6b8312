package kv

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// errExpiryNotLogged refuses an operation that has met a due item. The item must not be returned, and without an expiry
// entry a later primary could return it after this one had reported it absent.
var errExpiryNotLogged = &partition.LoadError{
	Code:    wire.Code_CODE_UNAVAILABLE,
	Message: "an item has reached its expiry time, and the partition's disks have no space to log its deletion",
}

// ErrTimeUnknown refuses an operation that needs the cluster's time.
var ErrTimeUnknown = &partition.LoadError{
	Code:    wire.Code_CODE_UNAVAILABLE,
	Message: "the node does not have the cluster's time yet; `keelson status` names the clocks that it waits for",
}

// ErrPauseSuspected refuses a time to live or a delay while Reading.SuspectsLongPause is true.
var ErrPauseSuspected = &partition.LoadError{
	Code:    wire.Code_CODE_UNAVAILABLE,
	Message: "the node's wall clock has jumped forward, and the node is checking whether its machine has been paused",
}

// expiryCheck decides for one operation which items have expired. Every read, condition and increment uses it.
type expiryCheck struct {
	primary partition.Primary
	// evaluationTime is a Reading.ExpiryTime, and applies to all items of one event.
	evaluationTime id.Time
	// readsCommitted is true for a reader of GetCommitted, which must call awaitEntry after an expired item.
	readsCommitted, hasWaited bool
	// lookahead is set if evaluationTime has not come yet. It collects the due items, and no entry is proposed.
	lookahead *lookahead

	// hasExpiredItem is true once expireItem has returned true.
	hasExpiredItem bool
	// refusal, unless it is nil, must replace every result that depends on expireItem.
	refusal *partition.LoadError
}

// expireItem reports whether an item that a Reader has returned counts as absent. If the item is due, it proposes the
// entry that deletes it, which raises GetNextVersion. So that the item never returns, a result that depends on true must
// wait for a later Propose or AddBarrier.
func (c *expiryCheck) expireItem(item partition.ItemHeader) bool {
	return item.ExpireTime != 0 && c.expireItemIfDue(item)
}

func (c *expiryCheck) expireItemIfDue(item partition.ItemHeader) bool {
	isCovered := c.primary.GetHorizon().CoversItem(item)
	switch {
	case isCovered && !c.readsCommitted:
		// A reader of committed state precedes the entries that are not applied.
	case !c.primary.ReadClock().IsKnown:
		c.refusal = ErrTimeUnknown
	case !item.IsDue(c.evaluationTime):
		return false
	case c.lookahead != nil:
		c.lookahead.addOmittedItem(item)
	case !isCovered:
		c.logExpiry(c.evaluationTime)
	}
	c.hasExpiredItem = true
	return true
}

// logExpiry proposes the entry for expiryTime, or sets the refusal.
func (c *expiryCheck) logExpiry(expiryTime id.Time) {
	if code, _ := c.primary.CheckDeleteCapacity(); code == wire.Code_CODE_RESOURCE_EXHAUSTED {
		c.refusal = errExpiryNotLogged
		return
	}
	c.primary.ProposeExpiry(expiryTime)
}

// ExpiryCheck is expiryCheck for a read of records that have the header of an item. Its result must wait for AddBarrier.
type ExpiryCheck struct{ check expiryCheck }

// NewExpiryCheck returns the check of one event.
func NewExpiryCheck(primary partition.Primary) *ExpiryCheck {
	return &ExpiryCheck{expiryCheck{primary: primary, evaluationTime: primary.ReadClock().ExpiryTime}}
}

// ExpireRecord reports whether a record counts as absent, and then proposes the entry that keeps it so.
func (c *ExpiryCheck) ExpireRecord(header partition.ItemHeader) bool {
	return c.check.expireItem(header)
}

// GetRefusal returns the error that must replace the result, or nil.
func (c *ExpiryCheck) GetRefusal() *partition.LoadError { return c.check.refusal }

// beginCommittedRead precedes each attempt of a reader of committed state. The evaluation time stops rising with the
// first wait. A write stores no item that is due, so the waits end although further items expire or are written.
func (c *expiryCheck) beginCommittedRead(primary partition.Primary) {
	now := primary.ReadClock().ExpiryTime
	if c.hasWaited && c.evaluationTime != 0 {
		now = min(now, c.evaluationTime)
	}
	*c = expiryCheck{primary: primary, evaluationTime: now, readsCommitted: true, hasWaited: c.hasWaited}
}

// awaitEntry runs done once the expiry entry is applied. The reader must then read again, because an uncommitted write
// can precede that entry.
func (c *expiryCheck) awaitEntry(done partition.LoadCompletion) {
	c.hasWaited = true
	c.primary.AddBarrier(convertCompletion(done))
}

func convertCompletion(done partition.LoadCompletion) partition.Completion {
	return func(succeeded bool) {
		if succeeded {
			done(nil)
		} else {
			done(partition.ErrPrimaryStopped)
		}
	}
}
