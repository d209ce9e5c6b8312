package replica

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/loading"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Every disk read of a running Host is one of the loads in this file or in package loading, or that of a LogRewriter.
// The replica can change in any way while a load runs, so each completion checks that its result still applies.

const (
	// A Host sheds requests that need a load while maxServiceLoads wait, and from minShedLoads on while the latest one
	// took longer than maxLoadDelay.
	maxServiceLoads, minShedLoads = 1024, 16
	maxLoadDelay                  = 50 * time.Millisecond
	// maxLoadedEntries bounds the WAL reads for one message, so that a slow disk still shows progress before a timeout.
	// Entries that are adjacent in the WAL share their reads, so a catch-up takes up to maxAdjacentEntries of those.
	maxLoadedEntries, maxAdjacentEntries = 64, 1024
)

var errTooManyLoads = &partition.LoadError{Code: wire.Code_CODE_OVERLOADED, Message: "too many requests wait for the disk"}

// serviceLoad counts a load of a primary's services for admission control.
type serviceLoad struct {
	partition.Load
	host  *Host
	start time.Duration
}

// Advance implements partition.SteppedLoad.
func (l *serviceLoad) Advance(pending *[]partition.DiskRead) partition.Step {
	return l.Load.(partition.SteppedLoad).Advance(pending)
}

// IsLarge implements partition.SteppedLoad.
func (l *serviceLoad) IsLarge() bool { return l.Load.(partition.SteppedLoad).IsLarge() }

func (l *serviceLoad) Finish() {
	h, finished := l.host, l.Load
	h.serviceLoadCount--
	h.serviceLoadDelay = h.now - l.start
	h.freeServiceLoads.ReleaseObject(l, maxServiceLoads)
	// The read may have found damage.
	h.PollDamage()
	finished.Finish()
}

// loaderHost is a replica as the loading.Host of its primary.
type loaderHost struct{ replica *replica }

func (l loaderHost) StartLoad(load partition.Load) {
	h := l.replica.host
	h.serviceLoadCount++
	started := h.freeServiceLoads.TakeObject()
	*started = serviceLoad{load, h, h.now}
	h.environment.StartLoad(started)
}

func (l loaderHost) GetRangePool() *loading.RangePool { return &l.replica.host.rangePool }

func (l loaderHost) CheckIntact(start, end []byte) *partition.LoadError {
	return l.replica.data.Damage.CheckIntact(start, end)
}

func (l loaderHost) FindIntactBeginning(keyRange keys.Range, isReverse bool) keys.Range {
	return l.replica.data.Damage.FindIntactBeginning(keyRange, isReverse)
}

// canAnswerAs reports whether the replica that received a request before a load may still send messages.
func (r *replica) canAnswerAs(replicaID id.Replica) bool {
	return dataOwner{r}.GetStatus().CanAnswerAs(replicaID)
}

// handleInspect answers with the state that the replica has when its size is known.
func (r *replica) handleInspect(number id.ConfigurationNumber) {
	replicaID := r.id
	r.data.LoadSizeEstimate(func() {
		// Otherwise the manager repeats the command.
		if r.canAnswerAs(replicaID) {
			r.responder.sendResponse(wire.ResponseType_RESPONSE_TYPE_STATUS, number)
		}
	})
}

// reportQuarantinedSize tells the manager the size of a replica that has entered quarantine.
func (r *replica) reportQuarantinedSize() {
	r.data.LoadSizeEstimate(func() {
		if r.role == roleQuarantined && !r.host.isStopped {
			r.responder.respondWhenDurable(wire.ResponseType_RESPONSE_TYPE_ABSENT, r.promised)
		}
	})
}
