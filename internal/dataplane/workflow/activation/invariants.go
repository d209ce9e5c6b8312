package activation

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
)

// AssertInvariants panics if an instance contradicts itself, and adds what the instances hold to audit.
func (t *LiveTable) AssertInvariants(audit *dispatch.Audit) {
	for w := range t.instanceList.IterateValues() {
		if violation := w.findViolation(); violation != "" {
			panic(fmt.Sprintf("workflow %q of type %q: broken invariant: %s", w.Key.ID, w.Key.Type, violation))
		}
		audit.AddReservation(&w.reservation)
		for queued := range w.calls.list.IterateValues() {
			audit.AddCall(len(queued.input))
		}
		if w.step != nil {
			audit.AddTask(&w.step.Task)
			for read := range w.step.pendingReads.IterateValues() {
				audit.AddReservation(&read.reservation)
			}
		}
	}
}

// findViolation returns the first invariant that does not hold, or "".
func (w *Instance) findViolation() string {
	switch reserved := w.reservation.GetMember(); {
	case (w.step != nil || w.run != nil) && w.member == nil:
		return "a task belongs to a live activation"
	case reserved != nil && (reserved != w.member || !w.isSuspended):
		return "a reservation belongs to the live activation, and lasts only while that is suspended"
	default:
		return ""
	}
}
