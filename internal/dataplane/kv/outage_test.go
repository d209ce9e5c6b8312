package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestItemThatMayHaveExpiredInOutageIsNeitherReadNorDeleted(t *testing.T) {
	for name, startRead := range committedReads {
		p, summary := newTestPrimary(), ""
		p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Hour)), false)
		for _, step := range []struct {
			gap      time.Duration
			expected string
		}{{time.Minute, "CODE_OK 1"}, {time.Hour, "CODE_UNAVAILABLE 0"}, {0, "CODE_OK 1"}} {
			p.UnacceptedGap = clustertime.ConvertDuration(step.gap)
			startRead(p, summarizeRead(&summary))
			p.Commit()
			testutil.RequireValue(t, "the result of the "+name+" with a gap of "+step.gap.String(), summary, step.expected)
		}
	}
}

func TestUnboundedGapRefusesOnlyWritesWithTTL(t *testing.T) {
	p := newTestPrimary()
	p.TimeGap = clustertime.GapUnbounded
	expiring := p.makeRequest(addTTL(makePut("a", ""), time.Hour))
	testutil.RequireEqual(t, p.sendWrite(expiring, false).Code, wire.Code_CODE_UNAVAILABLE)
	p.TimeGap = clustertime.GapMeasured
	testutil.RequireEqual(t, p.sendWrite(expiring, false).Code, wire.Code_CODE_OK)
	p.TimeGap = clustertime.GapUnknown
	testutil.RequireEqual(t, p.sendWrite(p.makeRequest(makePut("b", "")), false).Code, wire.Code_CODE_OK)
}

func TestScanOverExpiringItemsSucceedsAfterLongOutage(t *testing.T) {
	p, summary := newTestPrimary(), ""
	p.UnacceptedGap = clustertime.ConvertDuration(time.Minute)
	p.sendWrite(p.makeRequest(addTTL(makePut("a", ""), time.Second)), false)
	p.advanceTime(2 * time.Second)
	committedReads["scan"](p, summarizeRead(&summary))
	p.Commit()
	var violation error
	if summary != "CODE_OK 0" {
		violation = fmt.Errorf("the result of the scan is %q", summary)
	}
	knownbug.ExpectFailure(t, violation)
}
