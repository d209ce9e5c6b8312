package nodeserver

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// timelessEnvironment is the environment of a shard without replicas, on a node that lacks the cluster's time.
type timelessEnvironment struct{ replica.Environment }

func (timelessEnvironment) GetClusterClock() *clustertime.Clock { return nil }

// newTestNode returns a node with one empty shard, and a loop that is not started.
func newTestNode(t *testing.T) *node {
	n := &node{startTime: time.Now().Add(-time.Second), coreCount: 1, metrics: &metrics{}}
	config := shard.Config{Host: replica.Config{Environment: timelessEnvironment{}}}
	n.shards = []*shardRunner{{node: n, shard: &nodecore.Shard{Shard: shard.New(config)}}}
	var err error
	n.loop, err = newEventLoop(n)
	testutil.RequireNoError(t, err)
	return n
}

// isWaitingForInbox reports whether a goroutine is blocked on a mutex inside runLocked.
func isWaitingForInbox() bool {
	buffer := make([]byte, 1<<20)
	for stack := range bytes.SplitSeq(buffer[:runtime.Stack(buffer, true)], []byte("\n\n")) {
		if bytes.Contains(stack, []byte("[sync.Mutex.Lock")) && bytes.Contains(stack, []byte("(*shardRunner).runLocked")) {
			return true
		}
	}
	return false
}

// A message arrives after a goroutine has taken the shard's lock, and before it has taken the inbox's events.
func TestShardTimeIsNotBeforeArrivalOfPostedAction(t *testing.T) {
	n := newTestNode(t)
	runner := n.shards[0]
	runner.lock.inbox.addEvent(func(*shardRunner) {}, 0)

	runner.lock.inbox.mutex.Lock()
	var holder sync.WaitGroup
	holder.Go(func() { n.enterShards(allShards, nil) })
	testutil.WaitUntil(t, 10*time.Second, "the holder of the shard's lock waits for the inbox", isWaitingForInbox)
	var shardTime time.Duration
	arrivalTime := n.getMonotonicTime()
	runner.lock.inbox.events = append(runner.lock.inbox.events, func(r *shardRunner) { shardTime = time.Duration(r.lock.lockTime.Load()) })
	runner.lock.inbox.mutex.Unlock()
	holder.Wait()

	if shardTime < arrivalTime {
		t.Fatalf("the action ran at shard time %v, expected at least its arrival time %v", shardTime, arrivalTime)
	}
}
