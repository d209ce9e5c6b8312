package kv

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const year = 365 * RequestRetention

func (p *testPrimary) stepTime(step id.Time) {
	p.Time += step
	p.TimeStep += step
}

// writeFor lets duration pass, with a write after each quarter of SessionRetention.
func (p *testPrimary) writeFor(duration id.Time) {
	for range 4 * duration / SessionRetention {
		p.Time += SessionRetention / 4
		p.sendWrite(p.makeRequest(makePut("other", "")), false)
	}
}

func TestStepForwardShortensNoSession(t *testing.T) {
	// The step comes at each phase of the horizon's cycle.
	for phase := range id.Time(4) {
		p := newTestPrimary()
		p.writeFor(2*SessionRetention + phase*SessionRetention/4)
		request := p.makeRequest(makeIncrement("a", 1))
		p.sendWrite(request, false)
		p.stepTime(year)
		p.writeFor(SessionRetention)
		testutil.RequireEqual(t, p.sendWrite(request, true).Code, wire.Code_CODE_OK)
		p.writeFor(2 * SessionRetention)
		testutil.RequireEqual(t, p.sendWrite(request, true).Code, wire.Code_CODE_OUTCOME_UNKNOWN)
		testutil.RequireEqual(t, p.readValue("a"), "1")
	}
}

func TestStepBackRepeatsNoOperationAndRefusesNoNewOne(t *testing.T) {
	p := newTestPrimary()
	expired := p.makeRequest(makeIncrement("a", 1))
	p.sendWrite(expired, false)
	p.stepTime(year)
	p.writeFor(3 * SessionRetention)
	p.stepTime(-year)
	p.service = NewService()
	testutil.RequireEqual(t, p.sendWrite(expired, true).Code, wire.Code_CODE_OUTCOME_UNKNOWN)

	request := p.makeRequest(makeIncrement("a", 1))
	refusal := p.sendWrite(request, false)
	testutil.RequireEqual(t, refusal.Code, wire.Code_CODE_CLOCK_SKEW)
	testutil.RequireEqual(t, id.Time(refusal.PartitionTime-refusal.PartitionTimeLead), p.Time)
	request.Session.IssueTime = refusal.PartitionTime
	testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_OK)
	testutil.RequireEqual(t, p.readValue("a"), "2")
}
