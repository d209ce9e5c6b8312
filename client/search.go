package client

import (
	"context"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/retry"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// search asks the replicas of one partition for its primary, for as long as any operation watches the partition.
// cluster.mutex guards it.
type search struct {
	partition id.Partition
	// suspect, which may be nil, is the node that failed the first watcher. It is not asked.
	suspect      *peer
	startTime    time.Time
	cancel       context.CancelFunc
	watcherCount int
	// changed is closed and replaced when the primary may have changed.
	changed chan struct{}
	// asked holds the replicas with a locate request or a dial in progress.
	asked map[*peer]bool
	gate  retryGate
}

func (s *search) notifyWatchers() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (c *cluster) joinSearchLocked(partition id.Partition, suspect *peer, waited time.Duration) *search {
	joined := c.searches[partition]
	if joined == nil {
		ctx, cancel := context.WithCancel(c.lifetime)
		joined = &search{
			partition: partition, suspect: suspect, startTime: time.Now().Add(-waited), cancel: cancel,
			changed: make(chan struct{}), asked: map[*peer]bool{},
			gate: retryGate{turn: make(chan struct{}, 1), opened: make(chan struct{})},
		}
		c.searches[partition] = joined
		c.startGoroutineLocked(func() { c.runSearch(ctx, joined) })
	}
	joined.watcherCount++
	return joined
}

// leaveSearch removes watcher. If it has had an answer or found another primary, the others retry too.
func (c *cluster) leaveSearch(left *search, watcher *operation) {
	isInterrupted := watcher.isInterrupted(time.Now())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isInterrupted {
		left.gate.releaseWaiters()
	} else if left.gate.probe == watcher {
		left.gate.probe = nil
	}
	left.watcherCount--
	if left.watcherCount == 0 {
		left.cancel()
		delete(c.searches, left.partition)
	}
}

// runSearch polls once it has one of the suspect's permits, and until then asks only rarely. A node's partitions fail
// over together, so when the polling searches end, the others take their permits and find their answers at once.
func (c *cluster) runSearch(ctx context.Context, active *search) {
	var permits chan struct{}
	if active.suspect != nil {
		permits = active.suspect.searchPermits
	}
	for {
		select {
		case permits <- struct{}{}:
			for wait.Sleep(ctx, c.runRound(ctx, active)) {
			}
			<-permits
			return
		case <-time.After(retry.MaxLocateInterval):
			c.askReplicas(ctx, active, false)
		case <-ctx.Done():
			return
		}
	}
}

// runRound asks the replicas and waits for the first result. It returns the delay before the next round.
func (c *cluster) runRound(ctx context.Context, active *search) time.Duration {
	startTime := time.Now()
	select {
	case <-c.askReplicas(ctx, active, true):
	case <-time.After(retry.MaxLocateInterval):
	case <-ctx.Done():
	}
	return retry.ComputeLocateDelay(startTime.Sub(active.startTime), time.Since(startTime))
}

// askReplicas sends locate to each replica that has answered the previous one, as far as the budget allows. The channel
// receives a value when the first of these requests has ended, or one was not allowed.
func (c *cluster) askReplicas(ctx context.Context, active *search, isPolling bool) <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The replicas' hints find a new primary. Routing is needed only if the replicas have changed too.
	if time.Since(c.refresh.startTime) > min(time.Since(active.startTime)/2, maxSearchRefreshInterval) {
		c.suggestRefreshLocked()
	}
	c.suggestReplacementLocked(active.startTime)
	finished := wait.NewSignal()
	c.updateBudgetLocked()
	replicas := c.listReplicasLocked(active.partition)
	// With one token at a time, a fixed order would never reach the later replicas.
	random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
	for _, replica := range replicas {
		if replica == active.suspect || active.asked[replica] || ctx.Err() != nil {
			continue
		}
		if !c.budget.HasToken(retry.AccountLocates) || !isPolling && !c.budget.IsHalfFull(retry.AccountLocates) {
			finished.Notify()
			break
		}
		if !replica.connection.Load().admitLocate() {
			finished.Notify()
			continue
		}
		c.budget.Withdraw(retry.AccountLocates)
		active.asked[replica] = c.startGoroutineLocked(func() {
			defer finished.Notify()
			c.askReplica(ctx, active, replica)
		})
	}
	return finished
}

// askReplica ignores errors: the next round asks again, and the operations report their own failures.
func (c *cluster) askReplica(ctx context.Context, active *search, replica *peer) {
	if connected, err := c.connectPeer(ctx, replica); err == nil {
		if response, err := connected.exchangeRequest(ctx, &wire.Request{Partition: uint64(active.partition), Locate: true}); err == nil {
			c.applyHint(active.partition, response)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(active.asked, replica)
}
