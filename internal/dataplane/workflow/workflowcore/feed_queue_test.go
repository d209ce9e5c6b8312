package workflowcore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/memprimary"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const meanCallDuration = 500 * time.Millisecond

type indexedPrimary struct {
	*memprimary.Primary
	partitionID id.Partition
}

func (p indexedPrimary) GetID() id.Partition { return p.partitionID }

// queuedDelivery is a delivery in a serialConsumer.
type queuedDelivery struct {
	sentDelivery
	shard       *feedFixture
	arrivalTime time.Duration
	isCancelled bool
}

// serialConsumer is connected to several shards, and handles one delivery at a time, in meanCallDuration at any size.
type serialConsumer struct {
	// Without ignoresCancellation, deliveries wait in the SDK, which answers cancelled ones and starts late ones last.
	ignoresCancellation bool

	shards    []*feedFixture
	primaries map[*feedFixture][]indexedPrimary
	queue     []*queuedDelivery
	now       time.Duration
	maxLag    time.Duration
	random    *rand.Rand
}

func (c *serialConsumer) connectShard(t *testing.T, partitionCount int) {
	f := newFeedFixture(t)
	f.changeConfig(func(config *Config) {
		config.ReportSubscription = func(_, _ string, _ id.Partition, status feed.Status) { c.maxLag = max(c.maxLag, status.Lag) }
	})
	for index := range partitionCount {
		added := indexedPrimary{memprimary.New(f.primary.Time), id.MakePartition(1, uint32(index+1))}
		added.GetTable().Settings = f.settings
		f.service.StartPrimary(added)
		c.primaries[f] = append(c.primaries[f], added)
	}
	f.addConsumer()
	c.shards = append(c.shards, f)
}

func (c *serialConsumer) writeChanges() {
	for _, f := range c.shards {
		for _, primary := range c.primaries[f] {
			f.sequence++
			f.items.HandleWrite(primary, &wire.Request{
				Write:   &keelsonv1.WriteRequest{PartitionKey: "x", Mutations: []*keelsonv1.Mutation{makeItemPut("1")}},
				Session: &wire.Session{Id: 1, Sequence: f.sequence, IssueTime: int64(primary.Time)},
			}, func(*wire.Response) {})
		}
	}
}

func (c *serialConsumer) advanceShard(f *feedFixture) {
	for {
		for _, primary := range c.primaries[f] {
			primary.Time = f.primary.Time
			primary.Commit()
		}
		deadline := f.service.GetDeadline()
		increment := max(min(deadline, c.now)-f.now, 0)
		f.now, f.primary.Time = f.now+increment, f.primary.Time+clustertime.ConvertDuration(increment)
		if deadline > c.now {
			break
		}
		f.primary.Commit()
		f.service.Tick()
	}
	for _, sent := range f.deliveries {
		c.queue = append(c.queue, &queuedDelivery{sentDelivery: sent, shard: f, arrivalTime: c.now})
	}
	for _, queued := range c.queue {
		queued.isCancelled = queued.isCancelled || queued.shard == f && slices.Contains(f.cancelledIDs, queued.Id)
	}
	f.deliveries, f.cancelledIDs = nil, nil
}

func (c *serialConsumer) runCall() {
	c.now += meanCallDuration/2 + time.Duration(c.random.Int64N(int64(meanCallDuration)))
	for _, f := range c.shards {
		c.advanceShard(f)
	}
	index := 0
	if !c.ignoresCancellation {
		c.queue = slices.DeleteFunc(c.queue, func(queued *queuedDelivery) bool {
			if queued.isCancelled {
				queued.shard.finishDelivery(queued.sentDelivery, 0)
			}
			return queued.isCancelled
		})
		index = max(slices.IndexFunc(c.queue, func(queued *queuedDelivery) bool { return c.now-queued.arrivalTime < feed.DeliveryTimeout/8*7 }), 0)
	}
	if len(c.queue) > 0 {
		first := c.queue[index]
		c.queue = slices.Delete(c.queue, index, index+1)
		first.shard.finishDelivery(first.sentDelivery, len(first.Changes))
	}
}

// checkLag runs 6 shards with 20 partitions each, so that one call from each partition takes a minute.
func (c *serialConsumer) checkLag(t *testing.T, maxLag time.Duration) error {
	const shardCount, partitionsPerShard, writeInterval = 6, 20, 3 * time.Second
	c.primaries, c.random = map[*feedFixture][]indexedPrimary{}, rand.New(rand.NewPCG(1, 2))
	for range shardCount {
		c.connectShard(t, partitionsPerShard)
	}
	for writeTime := time.Duration(0); c.now < 15*time.Minute; c.runCall() {
		for ; writeTime <= c.now; writeTime += writeInterval {
			c.writeChanges()
		}
		if c.maxLag > maxLag {
			return fmt.Errorf("the lag is %v after %v, expected at most %v", c.maxLag, c.now, maxLag)
		}
	}
	if c.maxLag == 0 {
		t.Fatal("no partition has reported a lag")
	}
	return nil
}

func TestQueueInHandlersLeavesBoundedLag(t *testing.T) {
	consumer := serialConsumer{ignoresCancellation: true}
	testutil.RequireNoError(t, consumer.checkLag(t, 6*time.Minute))
}

func TestQueueThatDropsCancelledDeliveriesLeavesBoundedLag(t *testing.T) {
	var consumer serialConsumer
	knownbug.ExpectFailure(t, consumer.checkLag(t, 10*time.Minute))
}
