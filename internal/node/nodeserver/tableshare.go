package nodeserver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A large operation cannot be preempted, and loads the disks and the other replicas long after its time slice. While
// other tables are delayed, a table's large operations are therefore spaced by their cost. An operator's quota spaces all
// operations of a table in the same way. journal/isolation.md has the figures.

const (
	// maxIdleCredit is the part of an idle period that shortens the next delays.
	maxIdleCredit = 32 * time.Millisecond
	// maxDelay bounds the wait of a request, beyond which it is shed.
	maxDelay = time.Second
	// These bound the delay after operations that were larger than expected.
	maxFlowDebt, maxQuotaDebt = 2 * time.Second, 2 * time.Minute
)

// largeSpacing is the inverse of the part of the cores that one flow's large operations get at fullPressure, by their
// estimated cost.
const largeSpacing = 8

const spacingUnit = time.Millisecond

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
	// spacing is the delay after a large operation for each spacingUnit of its cost.
	spacing atomic.Int64
	// isNodeShared is true if another table was recently active.
	isNodeShared atomic.Bool
	// isRemoved is true once the share has left its tableShares.
	isRemoved atomic.Bool
	// gatewayCallCount is the number of recent calls in the gateway that no request has paid for.
	gatewayCallCount atomic.Int64
	// workflowShards has the state of each shard under its lock.
	workflowShards [maxShardCount]workflowShare
}

func (s *tableShare) getSettings() *keelsonv1.TableSettings { return s.info.Load().GetSettings() }

func (s *tableShare) hasQuota() bool {
	settings := s.getSettings()
	return settings.GetNodeOperationsPerSecond() != 0 || settings.GetNodeBytesPerSecond() != 0
}

// takeGatewayCost returns what a request pays for the gateway's work, which runs outside the event loop. Most of those
// calls go to other nodes, so a request pays for at most one, and they cannot starve it.
func (s *tableShare) takeGatewayCost() time.Duration {
	if s.gatewayCallCount.Load() == 0 {
		return 0
	}
	s.gatewayCallCount.Add(-1)
	return costPerGatewayCall
}

func (s *tableShare) computeFlowDelay(cost time.Duration) time.Duration {
	return max(cost-maxSmallCost, 0) * time.Duration(s.spacing.Load()) / spacingUnit
}

// computeDelays returns those of an operation.
func (s *tableShare) computeDelays(used usage) (result delays) {
	result.flow = s.computeFlowDelay(used.cost)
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

// tableShares holds the share of each table that has a primary or recent activity in this process. It is goroutine-safe.
type tableShares struct {
	byTable sync.Map
	// other takes the requests that need no primary or have none.
	other tableShare
	// mutex guards primaryCounts and the deletions from byTable.
	mutex         sync.Mutex
	primaryCounts map[id.Table]int
}

// shareCache holds the share of the latest table, because consecutive requests rarely differ in it.
type shareCache struct{ share *tableShare }

func (c *shareCache) findShare(table id.Table, lookUp func(id.Table) *tableShare) *tableShare {
	if c.share == nil || c.share.table != table || c.share.isRemoved.Load() {
		c.share = lookUp(table)
	}
	return c.share
}

// countPrimary adds delta to the table's primaries. A start is counted before its registerTable.
func (s *tableShares) countPrimary(table id.Table, delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.primaryCounts == nil {
		s.primaryCounts = map[id.Table]int{}
	}
	if s.primaryCounts[table] += delta; s.primaryCounts[table] == 0 {
		delete(s.primaryCounts, table)
	}
}

// removeIdleShares runs under the event loop's mutex. A request in progress keeps its share through its flowQueue.
func (l *eventLoop) removeIdleShares(now time.Duration) {
	l.shares.mutex.Lock()
	defer l.shares.mutex.Unlock()
	for share := range l.shares.iterateShares {
		if l.shares.primaryCounts[share.table] == 0 && share.isIdle(now) {
			l.shares.byTable.Delete(share.table)
			share.isRemoved.Store(true)
		}
	}
}

// isIdle reports whether the share has no queued request, no pressure and no debt of its quota.
func (s *tableShare) isIdle(now time.Duration) bool {
	for kind := range s.flows {
		if s.flows[kind].countQueued() > 0 || s.flows[kind].activity.exertedPressure > idlePressure {
			return false
		}
	}
	return s.quota.getNextTime() <= now
}

// registerTable follows the start of a primary.
func (s *tableShares) registerTable(info *wire.Table) {
	for share := s.loadShare(id.Table(info.Id)); ; {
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

// loadShare creates the table's share if it has none.
func (s *tableShares) loadShare(table id.Table) *tableShare {
	share, found := s.byTable.Load(table)
	if !found {
		share, _ = s.byTable.LoadOrStore(table, &tableShare{table: table})
	}
	return share.(*tableShare)
}

func (s *tableShares) iterateShares(yield func(*tableShare) bool) {
	s.byTable.Range(func(_, share any) bool { return yield(share.(*tableShare)) })
}

func (r *shardRunner) getLockTime() time.Duration { return time.Duration(r.lock.lockTime.Load()) }

// workflowShare is what a table's workflows have used of one shard.
type workflowShare struct {
	debt cycleDebt
	// No task starts before resumeTime. Before quotaTime only those of calls do, because their requests have waited.
	resumeTime, quotaTime time.Duration
}

// getScheduledLimit returns the limit of scheduled work. It always applies, which protects the table's own requests.
func (l *eventLoop) getScheduledLimit() cycleLimit {
	limit := l.getCycleLimit()
	if limit.weight != 0 {
		limit.burstCost /= scheduledBurstDivisor
	}
	limit.weight = fullPressure
	return limit
}

// AdmitWork implements dispatch.Scheduler.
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
	if l.getScheduledLimit().isReached(&state.debt) {
		l.isCutOff.Store(true)
		// Under pressure only time earns a quantum, and an earlier attempt would make the loop spin.
		return quantumPerCore * time.Duration(l.cyclePressure.Load()) / time.Duration(fullPressure), false
	}
	return 0, true
}

// ChargeWork implements dispatch.Scheduler.
func (r *shardRunner) ChargeWork(table id.Table, work dispatch.Usage) {
	l, now := r.node.loop, r.getLockTime()
	share, used := l.shares.findShare(table), measureWork(work)
	state := &share.workflowShards[r.index]
	if !l.hasTasks.Load() {
		l.hasTasks.Store(true)
	}
	if !work.IsForCall {
		share.getQueue(flowScheduled, r.index).activity.cost.Add(int64(used.cost))
		l.getScheduledLimit().addCost(&state.debt, used.cost*time.Duration(len(r.node.shards))) // The shards divide the quantum.
	}
	added := share.computeDelays(used)
	share.addDelays(&share.flows[flowScheduled].limiter, now, added)
	if added.flow != 0 {
		state.resumeTime = share.flows[flowScheduled].limiter.getNextTime()
	}
	if added.quota != 0 && !work.IsForCall {
		state.quotaTime = share.quota.getNextTime()
	}
}
