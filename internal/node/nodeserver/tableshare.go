package nodeserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/activation"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A large operation cannot be preempted, and loads the disks and the other replicas long after its time slice. While
// tables share a node, each table's large operations are therefore spaced by their cost. An operator's quota spaces all
// operations of a table in the same way. journal/isolation.md has the figures.

const (
	// maxIdleCredit is the part of an idle period that shortens the next delays.
	maxIdleCredit = 32 * time.Millisecond
	// maxDelay bounds the wait of a request, beyond which it is shed.
	maxDelay = time.Second
	// These bound the delay after operations that were larger than expected.
	maxFlowDebt, maxQuotaDebt = 2 * time.Second, 2 * time.Minute
	// contentionDuration is the time for which a node counts as shared after work of two users.
	contentionDuration = time.Second
)

// largeSpacing is the inverse of the part of the cores that one flow's large operations get, by their estimated cost.
const largeSpacing = 8

// contentionDetector tells whether a resource has had several users recently. It is goroutine-safe.
type contentionDetector struct {
	latestUser atomic.Uint64
	endTime    atomic.Int64
}

// recordUser takes a user other than 0.
func (d *contentionDetector) recordUser(user uint64, now time.Duration) {
	if d.latestUser.Load() != user && d.latestUser.Swap(user) != 0 {
		d.endTime.Store(int64(now + contentionDuration))
	}
}

func (d *contentionDetector) isContended(now time.Duration) bool {
	return int64(now) < d.endTime.Load()
}

// rateLimiter gives operations their start times, in order. It is goroutine-safe.
type rateLimiter struct{ nextTime atomic.Int64 }

func (r *rateLimiter) getNextTime() time.Duration { return time.Duration(r.nextTime.Load()) }

// addDelay moves the start of the next operation by delay, which is negative for a refund, but not beyond maxTime.
func (r *rateLimiter) addDelay(now, delay, maxTime time.Duration) {
	for delay != 0 {
		previous := r.getNextTime()
		if r.nextTime.CompareAndSwap(int64(previous), int64(min(max(previous, now-maxIdleCredit)+delay, maxTime))) {
			return
		}
	}
}

// delays is what an operation adds to the rateLimiter of its flow, and to that of its table's quota.
type delays struct{ flow, quota time.Duration }

// tableShare is a table's use of the node.
type tableShare struct {
	table id.Table
	// info is the latest that a primary has had.
	info  atomic.Pointer[wire.Table]
	quota rateLimiter
	flows [flowKindCount]flow
	// workflows spaces the large tasks and results, and workflowShards has the state of each shard under its lock.
	workflows      rateLimiter
	workflowShards [maxShardCount]workflowShare
}

func (s *tableShare) getSettings() *keelsonv1.TableSettings { return s.info.Load().GetSettings() }

func (s *tableShare) hasQuota() bool {
	settings := s.getSettings()
	return settings.GetNodeOperationsPerSecond() != 0 || settings.GetNodeBytesPerSecond() != 0
}

// computeDelays returns those of an operation. sharedCoreCount is 0 unless tables share the node.
func (s *tableShare) computeDelays(used usage, sharedCoreCount int) (result delays) {
	if sharedCoreCount != 0 && used.cost > maxSmallCost {
		result.flow = (used.cost - maxSmallCost) * largeSpacing / time.Duration(sharedCoreCount)
	}
	settings := s.getSettings()
	if rate := settings.GetNodeOperationsPerSecond(); rate != 0 {
		result.quota = time.Duration(used.operationCount) * time.Second / time.Duration(rate)
	}
	if rate := settings.GetNodeBytesPerSecond(); rate != 0 {
		result.quota = max(result.quota, time.Duration(used.byteCount)*time.Second/time.Duration(rate))
	}
	return result
}

func (s *tableShare) addDelays(limiter *rateLimiter, now time.Duration, added delays) {
	limiter.addDelay(now, added.flow, now+maxFlowDebt)
	s.quota.addDelay(now, added.quota, now+maxQuotaDebt)
}

// tableShares holds the share of each table that has had a primary in this process. It is goroutine-safe.
type tableShares struct {
	byTable sync.Map
	// other takes the requests that need no primary or have none.
	other      tableShare
	contention contentionDetector
}

// registerTable follows the start of a primary.
func (s *tableShares) registerTable(info *wire.Table) {
	table := id.Table(info.Id)
	if s.findShare(table) == &s.other {
		s.byTable.LoadOrStore(table, &tableShare{table: table})
	}
	for share := s.findShare(table); ; {
		previous := share.info.Load()
		if previous != nil && previous.SettingsRevision >= info.SettingsRevision {
			return
		}
		if share.info.CompareAndSwap(previous, info) {
			share.quota.nextTime.Store(0) // A debt ends with its quota.
			return
		}
	}
}

func (s *tableShares) findShare(table id.Table) *tableShare {
	if share, found := s.byTable.Load(table); found {
		return share.(*tableShare)
	}
	return &s.other
}

// countSharedCores returns the node's cores if tables share them, and otherwise 0.
func (l *eventLoop) countSharedCores(now time.Duration) int {
	if l.shares.contention.isContended(now) {
		return l.node.coreCount
	}
	return 0
}

// recordReplication counts a table as a user of a node that has only its secondaries. It runs under the shard's lock.
func (r *shardRunner) recordReplication(message *wire.PeerMessage) {
	if len(message.Entries) > 0 && message.Entries[0].GetKind() == wire.EntryKind_ENTRY_KIND_WRITE {
		r.node.loop.shares.contention.recordUser(uint64(id.Partition(message.Partition).GetTable()), r.getLockTime())
	}
}

func (r *shardRunner) getLockTime() time.Duration { return time.Duration(r.lock.lockTime.Load()) }

// workflowShare is what a table's workflows have used of one shard.
type workflowShare struct {
	debt cycleDebt
	// No task starts before resumeTime. Before quotaTime only those of calls do, because their requests have waited.
	resumeTime, quotaTime time.Duration
}

// getSharedLimit returns the limit of a shared node. Scheduled work always has it, which protects its own table's requests.
func (l *eventLoop) getSharedLimit() cycleLimit {
	return cycleLimit{time.Duration(l.grantedCost.Load()), burstPerCore * time.Duration(l.node.coreCount)}
}

// AdmitWork implements activation.Scheduler.
func (r *shardRunner) AdmitWork(table id.Table, isCall bool) (delay time.Duration, isAdmitted bool) {
	l, now := r.node.loop, r.getLockTime()
	share := l.shares.findShare(table)
	state := &share.workflowShards[r.index]
	state.quotaTime = min(state.quotaTime, share.quota.getNextTime())
	if delay = state.resumeTime - now; !isCall {
		delay = max(delay, state.quotaTime-now)
	}
	if delay > 0 || isCall {
		return min(delay, maxDelay), delay <= 0
	}
	if l.getSharedLimit().isReached(&state.debt) {
		l.isCutOff.Store(true)
		return 0, false
	}
	return 0, true
}

// ChargeWork implements activation.Scheduler.
func (r *shardRunner) ChargeWork(table id.Table, work activation.Usage) {
	l, now := r.node.loop, r.getLockTime()
	l.shares.contention.recordUser(uint64(table), now)
	share, used := l.shares.findShare(table), measureWork(work)
	state := &share.workflowShards[r.index]
	if !work.IsForCall {
		l.getSharedLimit().addCost(&state.debt, used.cost*time.Duration(len(r.node.shards))) // The shards divide the quantum.
	}
	added := share.computeDelays(used, l.countSharedCores(now))
	share.addDelays(&share.workflows, now, added)
	if added.flow != 0 {
		state.resumeTime = share.workflows.getNextTime()
	}
	if added.quota != 0 && !work.IsForCall {
		state.quotaTime = share.quota.getNextTime()
	}
}
