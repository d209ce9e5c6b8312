package workflowcore

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// feedFixture has the subscription "a" at first.
type feedFixture struct {
	*fixture
	settings *keelsonv1.TableSettings
	reported map[string]feed.Status

	failedSubscriptionID uint64
}

func newFeedFixture(t *testing.T) *feedFixture {
	f := &feedFixture{newFixture(t), &keelsonv1.TableSettings{}, map[string]feed.Status{}, 0}
	f.changeConfig(func(config *Config) {
		config.ReportSubscription = func(_, name string, _ id.Partition, status feed.Status) { f.reported[name] = status }
	})
	f.setSubscriptions(&keelsonv1.Subscription{Name: "a", Id: 1})
	return f
}

func (f *feedFixture) setSubscriptions(subscriptions ...*keelsonv1.Subscription) {
	f.settings.Subscriptions = subscriptions
	f.startTerm(true)
}

// startTerm is failOver with the fixture's settings.
func (f *feedFixture) startTerm(keepUncommitted bool) {
	next := f.primary.Stop(keepUncommitted)
	f.service.StopPrimary(f.primary)
	f.items.StopPrimary(f.primary)
	f.primary, f.deliveries = next, nil
	next.GetTable().Settings, next.GetTable().FailedSubscriptionId = proto.CloneOf(f.settings), f.failedSubscriptionID
	f.service.StartPrimary(next)
	f.finishLoads()
}

func (f *feedFixture) addConsumer() {
	f.addWorker(1, func(registration *keelsonv1.Registration) { registration.Subscriptions = []string{"a", "b"} })
}

func makeItemPut(value string) *keelsonv1.Mutation {
	return &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{Value: []byte(value)}}}
}

func (f *feedFixture) startWrite(partitionKey string, mutations ...*keelsonv1.Mutation) *reply {
	f.sequence++
	result := &reply{}
	f.items.HandleWrite(f.primary, &wire.Request{
		Write:   &keelsonv1.WriteRequest{PartitionKey: partitionKey, Mutations: mutations},
		Session: &wire.Session{Id: 1, Sequence: f.sequence, IssueTime: int64(f.primary.Time)},
	}, func(response *wire.Response) { result.Response = proto.CloneOf(response) })
	f.finishLoads()
	return result
}

// putValues takes strings of the form KEY=VALUE.
func (f *feedFixture) putValues(assignments ...string) {
	for _, assignment := range assignments {
		partitionKey, value, _ := strings.Cut(assignment, "=")
		f.expectCode(f.startWrite(partitionKey, makeItemPut(value)), wire.Code_CODE_OK)
	}
}

func (f *feedFixture) purgeKey(partitionKey string) {
	result := f.invokeMethod(MethodPurge, &keelsonv1.PurgeRequest{PartitionKey: partitionKey})
	f.advanceTime(0)
	f.expectCode(result, wire.Code_CODE_OK)
}

// consumeChanges acknowledges the deliveries of the next duration, and describes them by subscription.
func (f *feedFixture) consumeChanges(duration time.Duration) map[string]string {
	descriptions := map[string]string{}
	for end := f.now + duration; f.now < end; {
		f.advanceTime(50 * time.Millisecond)
		deliveries := f.deliveries
		f.deliveries = nil
		for _, sent := range deliveries {
			parts := strings.Fields(descriptions[sent.Subscription])
			for _, change := range sent.Changes {
				if change.Purged {
					parts = append(parts, change.PartitionKey+"=purged")
				}
				for _, mutation := range change.Mutations {
					parts = append(parts, fmt.Sprintf("%s=%.8s", change.PartitionKey, mutation.GetPut().GetValue()))
				}
			}
			if sent.Gap != "" {
				parts = []string{"gap"}
			}
			descriptions[sent.Subscription] = strings.Join(parts, " ")
			f.finishDelivery(sent, len(sent.Changes))
		}
	}
	return descriptions
}

func (f *feedFixture) expectChanges(expected string) {
	f.Helper()
	testutil.RequireValue(f, "the changes", f.consumeChanges(time.Second)["a"], expected)
}

// countFeedRows counts the committed rows of the feed whose values contain text.
func (f *feedFixture) countFeedRows(text string) (count int) {
	f.primary.SetCold(false)
	defer f.primary.SetCold(true)
	f.primary.GetCommitted().TryScan(partition.Query{Range: f.primary.GetRange()}, func(key, value []byte) bool {
		if kind := keys.Kind(key[keys.MeasurePrefix(key)-1]); (kind == keys.KindChange || kind == keys.KindFeedState) &&
			bytes.Contains(value, []byte(text)) {
			count++
		}
		return true
	})
	return count
}

func TestFeedLeavesNothingInAnIdlePartition(t *testing.T) {
	f := newFeedFixture(t)
	f.addConsumer()
	f.putValues("x=1", "y=2")
	f.runCall("x", &keelsonv1.TaskResult{Mutations: []*keelsonv1.Mutation{makeItemPut("3")}})
	f.runCall("x", &keelsonv1.TaskResult{State: []byte("no item")})
	f.expectChanges("x=1 y=2 x=3")
	f.advanceTime(time.Minute)
	f.expectIdle()
	testutil.RequireValue(t, "the rows of the feed", f.countFeedRows(""), 0)
	testutil.RequireValue(t, "whether the marker exists", strings.Contains(f.listKinds(), "d"), false)
	f.startTerm(true)
	f.expectChanges("")
	f.expectIdle()
}

func TestChangeHasNoTimeWhileNodeLacksIt(t *testing.T) {
	for _, lacksTime := range []bool{false, true} {
		f := newFeedFixture(t)
		expected := int64(f.primary.Time)
		if f.primary.LacksTime = lacksTime; lacksTime {
			expected = 0
		}
		f.putValues("x=1")
		f.primary.LacksTime = false
		f.addConsumer()
		f.advanceTime(0)
		testutil.RequireValue(t, "the time of the change", f.deliveries[0].Changes[0].Time, expected)
	}
}

func TestFeedDeliversOnlyCommittedChanges(t *testing.T) {
	f := newFeedFixture(t)
	f.addConsumer()
	f.putValues("x=1")
	f.expectChanges("x=1")
	f.startWrite("x", makeItemPut("lost"))
	f.service.Tick()
	testutil.RequireValue(t, "the deliveries before the commit", len(f.deliveries), 0)
	f.startTerm(false)
	f.expectChanges("x=1")
}

func TestFeedContinuesAtTheSavedCursor(t *testing.T) {
	f := newFeedFixture(t)
	f.addConsumer()
	f.putValues("x=1")
	f.expectChanges("x=1")
	f.putValues("x=2", "x=3")
	f.startTerm(true)
	f.advanceTime(0)
	f.finishDelivery(f.deliveries[0], 1)
	f.advanceTime(feed.MaintenanceInterval)
	f.startTerm(true)
	f.expectChanges("x=3")
}

func TestFeedBoundsDeliveriesOfABacklog(t *testing.T) {
	f := newFeedFixture(t)
	var expected []string
	for index := range 3000 {
		value := fmt.Sprintf("%08d", index)
		expected = append(expected, "x="+value)
		if index%500 == 0 {
			value += strings.Repeat(" ", 1<<20-len(value))
		}
		f.putValues("x=" + value)
	}
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the reported lag", f.reported["a"].Lag, time.Minute)
	f.addConsumer()
	f.advanceTime(0)
	testutil.RequireValue(t, "the changes of the first delivery", len(f.deliveries[0].Changes), 1)
	testutil.RequireValue(t, "the changes", f.consumeChanges(10 * time.Second)["a"], strings.Join(expected, " "))
	testutil.RequireValue(t, "the status", f.reported["a"], feed.Status{})
}

func TestFeedNarrowsAndReportsAFailingDelivery(t *testing.T) {
	f := newFeedFixture(t)
	f.putValues("x=1", "x=2", "x=3", "x=4")
	f.addConsumer()
	for _, expectedCount := range []int{4, 2, 1, 1, 1} {
		f.advanceTime(time.Second)
		sent := f.deliveries[len(f.deliveries)-1]
		testutil.RequireValue(t, "the changes of the delivery", len(sent.Changes), expectedCount)
		f.finishDelivery(sent, 0)
	}
	f.deliveries = nil
	f.advanceTime(feed.DeliveryTimeout + 2*feed.MaintenanceInterval)
	testutil.RequireValue(t, "the failure", f.reported["a"].Failure, "no result within the timeout of 30s")
	f.deliveries = f.deliveries[1:]
	f.expectChanges("x=1 x=2 x=3 x=4")
}

func TestNewSubscriptionSkipsEarlierChanges(t *testing.T) {
	f := newFeedFixture(t)
	f.putValues("x=1")
	f.setSubscriptions(f.settings.Subscriptions[0], &keelsonv1.Subscription{Name: "b", Id: 2})
	f.putValues("x=2")
	f.addConsumer()
	testutil.RequireValue(t, "the changes", fmt.Sprint(f.consumeChanges(time.Second)), "map[a:x=1 x=2 b:x=2]")
	f.putValues("x=3")
	f.setSubscriptions()
	f.advanceTime(2 * feed.MaintenanceInterval)
	testutil.RequireValue(t, "the rows without a subscription", f.countFeedRows(""), 0)
	f.expectIdle()
}

func TestPurgeHidesAndErasesChanges(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		f := newFeedFixture(t)
		f.putValues("x=secret", "y=1", "x=secret", "y=2")
		f.purgeKey("x")
		f.putValues("x=new")
		if hasFailover {
			f.startTerm(true)
		}
		f.addConsumer()
		f.advanceTime(0)
		testutil.RequireValue(t, "whether the delivery has a purged value", strings.Contains(f.deliveries[0].String(), "secret"), false)
		f.advanceTime(feed.MaintenanceInterval)
		testutil.RequireValue(t, "the rows with a purged value", f.countFeedRows("secret"), 0)
		f.startTerm(true)
		// A worker may start the delivery of an earlier primary for one timeout after the purge.
		testutil.RequireValue(t, "the changes", f.consumeChanges(feed.DeliveryTimeout - feed.MaintenanceInterval)["a"], "y=1 y=2")
		f.expectChanges("x=purged x=new")
		f.advanceTime(3 * time.Minute)
		testutil.RequireValue(t, "the rows of the feed", f.countFeedRows(""), 0)
	}
}

func TestFeedHasExpiryTimesAndNoChangeForAnExpiry(t *testing.T) {
	f := newFeedFixture(t)
	put := makeItemPut("1")
	put.GetPut().Ttl = durationpb.New(time.Second)
	expireTime := time.UnixMicro(int64(f.primary.Time)).Add(time.Second).UTC()
	f.expectCode(f.startWrite("x", put), wire.Code_CODE_OK)
	f.advanceTime(time.Minute)
	f.primary.ProposeExpiry(f.primary.Time)
	f.addConsumer()
	f.advanceTime(0)
	testutil.RequireValue(t, "the expiry time", f.deliveries[0].Changes[0].Mutations[0].GetPut().ExpireTime.AsTime(), expireTime)
	f.expectChanges("x=1")
}

func TestRetentionEndsInAGap(t *testing.T) {
	f := newFeedFixture(t)
	f.settings.FeedRetention = durationpb.New(time.Minute)
	f.startTerm(true)
	f.putValues("x=1")
	f.primary.Time, f.primary.TimeStep = f.primary.Time+1e12, 1e12
	f.advanceTime(time.Minute)
	testutil.RequireValue(t, "the gap after a step of the time", f.reported["a"].Gap, "")
	f.setSubscriptions(f.settings.Subscriptions[0], &keelsonv1.Subscription{Name: "b", Id: 2})
	f.putValues("x=2")
	f.advanceTime(2 * feed.MaintenanceInterval)
	testutil.RequireValue(t, "the gap", f.reported["a"].Gap, "a change was not acknowledged within the feed_retention of 1m0s")
	f.addConsumer()
	testutil.RequireValue(t, "the changes", fmt.Sprint(f.consumeChanges(10*time.Second)), "map[a:gap b:x=2]")
	f.startTerm(true)
	f.expectChanges("gap")
	f.setSubscriptions(&keelsonv1.Subscription{Name: "a", Id: 3})
	f.putValues("x=3")
	f.expectChanges("x=3")
	f.advanceTime(feed.MaintenanceInterval)
	testutil.RequireValue(t, "the rows of the feed", f.countFeedRows(""), 0)
}

func TestPurgedChangeCausesNoGap(t *testing.T) {
	f := newFeedFixture(t)
	f.settings.FeedRetention = durationpb.New(time.Minute)
	f.startTerm(true)
	f.putValues("x=1")
	f.advanceTime(50 * time.Second)
	f.putValues("y=2")
	f.purgeKey("x")
	f.advanceTime(30 * time.Second)
	f.addConsumer()
	f.expectChanges("y=2 x=purged")
}

func TestLossOfWritesEndsEarlierSubscriptionsInAGap(t *testing.T) {
	f := newFeedFixture(t)
	f.addConsumer()
	f.failedSubscriptionID = 1
	f.setSubscriptions(f.settings.Subscriptions[0], &keelsonv1.Subscription{Name: "b", Id: 2})
	f.expectChanges("gap")
	f.putValues("x=1")
	testutil.RequireValue(t, "the changes", fmt.Sprint(f.consumeChanges(10*time.Second)), "map[a:gap b:x=1]")
}

func TestDiscardEndsInAGap(t *testing.T) {
	f := newFeedFixture(t)
	f.putValues("x=1")
	f.discardRanges(f.primary.GetOwnArea().GetRange())
	f.startTerm(true)
	f.addConsumer()
	f.expectChanges("gap")
}

func TestFeedDeliversOnAFullDisk(t *testing.T) {
	f := newFeedFixture(t)
	f.putValues("x=1")
	f.primary.Capacity = wire.Code_CODE_RESOURCE_EXHAUSTED
	f.expectCode(f.startWrite("x", makeItemPut("refused")), wire.Code_CODE_RESOURCE_EXHAUSTED)
	f.addConsumer()
	version := f.primary.GetNextVersion()
	testutil.RequireValue(t, "the changes", f.consumeChanges(time.Minute)["a"], "x=1")
	testutil.RequireValue(t, "the next version", f.primary.GetNextVersion(), version)
	f.primary.Capacity = wire.Code_CODE_OK
	f.advanceTime(feed.MaintenanceInterval)
	testutil.RequireValue(t, "the rows of the feed", f.countFeedRows(""), 0)
}
