package workflowcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/activation"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// newFixtureWithoutQuorum returns a primary that has reserved its activation numbers, and whose test ends each load and confirmation.
func newFixtureWithoutQuorum(t *testing.T) (*fixture, *unconfirmedPrimary) {
	f := newFixture(t)
	f.addWorker(1)
	f.runCall("other", makeState("state"))
	cutOff := &unconfirmedPrimary{Primary: f.getRecords().Primary}
	f.getRecords().Primary, f.delaysLoads = cutOff, true
	return f, cutOff
}

func TestConfirmationOfActivationOverlapsItsLoad(t *testing.T) {
	for _, isLoadFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(isLoadFirst), func(t *testing.T) {
			f, cutOff := newFixtureWithoutQuorum(t)
			f.submitRequest(makeCall("a", ""))
			first, second := func() { cutOff.completions[0](true) }, f.primary.FinishLoads
			if isLoadFirst {
				first, second = second, first
			}
			first()
			testutil.RequireValue(t, "the task count after one of the two", len(f.tasks), 0)
			second()
			testutil.RequireValue(t, "the task count after both", len(f.tasks), 1)
			testutil.RequireValue(t, "the confirmation count", len(cutOff.completions), 1)
		})
	}
}

func TestConfirmationServesNoLaterCall(t *testing.T) {
	f, cutOff := newFixtureWithoutQuorum(t)
	f.submitRequest(makeCall("a", ""))
	f.submitRequest(makeCall("b", ""))
	f.primary.FinishLoads()
	cutOff.completions[0](true)
	testutil.RequireValue(t, "the activated workflow", f.takeTask().WorkflowId, "a")
	cutOff.completions[1](true)
	testutil.RequireValue(t, "the activated workflow", f.takeTask().WorkflowId, "b")
}

func TestActivationAfterSlowLoadNeedsNewConfirmation(t *testing.T) {
	f, cutOff := newFixtureWithoutQuorum(t)
	f.submitRequest(makeCall("a", ""))
	cutOff.completions[0](true)
	f.now += activation.MaxConfirmationAge + time.Millisecond
	f.primary.FinishLoads()
	testutil.RequireValue(t, "the task count", len(f.tasks), 0)
	cutOff.completions[1](true)
	f.takeTask()
}

func TestSecondActivationOfCallNeedsNewConfirmation(t *testing.T) {
	f, cutOff := newFixtureWithoutQuorum(t)
	f.submitRequest(makeCall("a", ""))
	cutOff.completions[0](true)
	f.takeTask()
	f.addWorker(2)
	f.service.RemoveWorker(1)
	testutil.RequireValue(t, "the task count", len(f.tasks), 0)
	cutOff.completions[1](true)
	testutil.RequireValue(t, "the worker", f.takeTask().worker, 2)
}
