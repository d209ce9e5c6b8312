package verify

import (
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

func TestShedAttemptWithRequestIDIsNotApplied(t *testing.T) {
	shed := &client.Error{Code: client.ErrResourceExhausted, OutcomeUnknown: true}
	testutil.RequireEqual(t, (&caller{Load: &Load{}}).classifyError(&checker.Operation{}, shed), checker.OutcomeNotApplied)
}
