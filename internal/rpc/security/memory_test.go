package security

import (
	"errors"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestIdentityThatHoldsItsBudgetReducesNoOtherBudget(t *testing.T) {
	const limitBytes, reserveBytes = 64 << 20, 8 << 20
	memory := NewSharedMemory(limitBytes, reserveBytes)
	testutil.RequireValue(t, "the first acquisition", memory.GetShare(&Identity{Name: "stalling"}).TryAcquire(limitBytes), true)
	other := memory.GetShare(&Identity{Name: "other"})
	testutil.RequireValue(t, "the acquisition of the reserve", other.TryAcquire(reserveBytes), true)
	var violation error
	if !other.TryAcquire(1) {
		violation = errors.New("another identity gets only the reserve")
	}
	knownbug.ExpectFailure(t, violation)
}
