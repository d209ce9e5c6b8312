package kv

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (p *testPrimary) failOver() {
	next := p.Stop(true)
	p.service.StopPrimary(p)
	p.Primary = next
}

func (p *testPrimary) discardKinds(t *testing.T, first, last keys.Kind) {
	discarded := keys.Range{Start: keys.AppendPartitionPrefix(nil, p.GetOwnArea(), first), End: keys.AppendPartitionPrefix(nil, p.GetOwnArea(), last+1)}
	testutil.RequireEqual(t, p.service.TryReadDiscard(p, keys.RangeSet{discarded}), true)
	var batch partition.Batch
	batch.DeleteRange(discarded.Start, discarded.End)
	p.service.PrepareDiscard(p, keys.RangeSet{discarded}, &batch)
	p.Propose(batch, nil)
	p.Commit()
}

func TestDiscardOfSessionsRepeatsNoWrite(t *testing.T) {
	for _, kinds := range [][2]keys.Kind{{keys.KindSessionBounds, keys.KindSessionBounds}, {keys.KindSession, keys.KindSession}, {0, 'z'}} {
		for _, isCached := range []bool{false, true} {
			p := newTestPrimary()
			expired := p.makeRequest(makeIncrement("a", 1))
			p.sendWrite(expired, false)
			p.writeFor(3 * SessionRetention)
			// The retry of this request overtakes its first attempt, and its client's clock is ahead.
			recent := p.makeRequest(makeIncrement("a", 1))
			recent.Session.IssueTime += int64(maxClockSkew)
			p.sendWrite(recent, true)
			if !isCached {
				p.failOver()
			}
			p.discardKinds(t, kinds[0], kinds[1])
			for range 10 {
				p.sendWrite(expired, true)
				p.sendWrite(recent, true)
				p.sendWrite(recent, false)
				testutil.RequireEqual(t, p.readValue("a"), "2")
				p.writeFor(SessionRetention / 4)
				p.failOver()
			}
			p.Time += RequestRetention
			p.writeFor(3 * SessionRetention)
			testutil.RequireEqual(t, p.sendWrite(p.makeRequest(makePut("b", "")), true).Code, wire.Code_CODE_OK)
		}
	}
}

func TestNewWriteRunsRightAfterDiscardOfSessions(t *testing.T) {
	p := newTestPrimary()
	p.discardKinds(t, 0, 'z')
	p.Time += id.Time(100)
	request := p.makeRequest(makeIncrement("a", 1))
	refusal := p.sendWrite(request, false)
	testutil.RequireEqual(t, refusal.Code, wire.Code_CODE_CLOCK_SKEW)
	request.Session.IssueTime = refusal.PartitionTime
	testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_OK)
	testutil.RequireEqual(t, p.sendWrite(request, true).Code, wire.Code_CODE_OK)
	testutil.RequireEqual(t, p.readValue("a"), "1")
}

func TestNewWriteRunsAfterDiscardAndStepBack(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		p := newTestPrimary()
		p.writeFor(SessionRetention)
		p.stepTime(year)
		discarded := p.makeRequest(makeIncrement("a", 1))
		p.sendWrite(discarded, false)
		p.discardKinds(t, keys.KindSession, keys.KindSession)
		p.stepTime(-year)
		if hasFailover {
			p.failOver()
		}
		// The loop outlasts lossBound, and repeats the discarded operation before and after the horizon passes it.
		for range 10 {
			request := p.makeRequest(makeIncrement("b", 1))
			refusal := p.sendWrite(request, false)
			testutil.RequireEqual(t, refusal.Code, wire.Code_CODE_CLOCK_SKEW)
			p.Time += id.Time(100)
			request.Session.IssueTime = refusal.PartitionTime
			testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_OK)
			testutil.RequireEqual(t, p.sendWrite(discarded, true).Code, wire.Code_CODE_OUTCOME_UNKNOWN)
			p.Time += SessionRetention / 4
		}
		testutil.RequireEqual(t, p.readValue("a"), "1")
		testutil.RequireEqual(t, p.readValue("b"), "10")
	}
}

func TestDiscardAfterStepBackDoesNotLowerLossBound(t *testing.T) {
	p := newTestPrimary()
	p.writeFor(SessionRetention)
	p.stepTime(year)
	p.discardKinds(t, keys.KindSession, keys.KindSession)
	expected := p.service.loadDeduplicationState(p).lossBound
	p.stepTime(-year)
	p.discardKinds(t, keys.KindSession, keys.KindSession)
	testutil.RequireEqual(t, p.service.loadDeduplicationState(p).lossBound, expected)
}

// The discard takes the bounds too, so the partition no longer knows that its issue times were a year ahead.
func TestLateRetryAfterStepBackAndDiscardDoesNotRun(t *testing.T) {
	p := newTestPrimary()
	p.writeFor(SessionRetention)
	p.stepTime(year)
	request := p.makeRequest(makeIncrement("a", 1))
	testutil.RequireEqual(t, p.sendWrite(request, false).Code, wire.Code_CODE_OK)
	p.stepTime(-year)
	p.failOver()
	p.discardKinds(t, keys.KindSessionBounds, keys.KindSession)
	p.Time += SessionRetention
	p.writeFor(4 * SessionRetention)
	testutil.RequireEqual(t, p.sendWrite(request, true).Code, wire.Code_CODE_OUTCOME_UNKNOWN)

	p.Time += RequestRetention
	p.writeFor(2 * SessionRetention)
	testutil.RequireEqual(t, p.service.loadDeduplicationState(p).mayLackRecords(), false)
}
