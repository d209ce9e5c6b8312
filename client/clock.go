package client

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// sessionClock holds what the client has learned about the issue times that partitions accept.
type sessionClock struct {
	// offset is the cluster's time minus the local time.
	offset atomic.Int64
	// leads maps an id.Partition to the id.Time by which its issue times are ahead, because the cluster's time has
	// stepped back. In most clusters it stays empty, and hasLeads false.
	leads    sync.Map
	hasLeads atomic.Bool
}

// getLocalTime follows the monotonic clock, so a step of the wall clock cannot make a retry look expired.
func (c *cluster) getLocalTime(now time.Time) id.Time {
	return id.Time(c.startTime.UnixMicro() + now.Sub(c.startTime).Microseconds())
}

func (o *operation) applyPartitionLead() {
	clock := &o.cluster.clock
	if !clock.hasLeads.Load() {
		return
	}
	stored, _ := clock.leads.Load(o.partition)
	lead, _ := stored.(id.Time)
	o.retry.SetPartitionLead(lead)
}

// saveClockCorrection shares the content of a CODE_CLOCK_SKEW response with later operations.
func (o *operation) saveClockCorrection() {
	clock := &o.cluster.clock
	clock.offset.Store(int64(o.retry.GetClockOffset()))
	if o.response.PartitionTimeLead == 0 {
		clock.leads.Delete(o.partition)
		return
	}
	clock.leads.Store(o.partition, id.Time(o.response.PartitionTimeLead))
	clock.hasLeads.Store(true)
}
