package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The feed family creates and deletes subscriptions, and stops their consumers. Its oracle derives the expected changes from
// the items in the committed entries. Each must be delivered, the first time in order for its key, unless a purge follows
// it or the consumer is told of a gap. Nothing else may be delivered.
var _ = registerFamily(family{name: "feed", setUp: setUpFeed, faults: []fault{
	{"subscription created", 2, injectWithFeed(func(w *world) {
		updateFeed(w, &keelsonv1.UpdateTableRequest{AddSubscription: chooseValue(w.random, subscriptionNames...)})
	})},
	{"subscription deleted", 1, injectWithFeed(func(w *world) {
		updateFeed(w, &keelsonv1.UpdateTableRequest{RemoveSubscription: chooseValue(w.random, subscriptionNames[1:]...)})
	})},
	{"consumer stopped", 2, injectWithFeed(func(w *world) {
		getState[feedOracle](w).outageEnds[chooseValue(w.random, subscriptionNames...)] = w.now + w.drawDelay(15*time.Second)
	})},
	{"key of a subscribed table purged", 2, func(i *injector) bool { return getState[feedOracle](i.world).isEnabled && injectPurge(i) }},
	{"feed retention changed", 1, injectWithFeed(func(w *world) {
		settings := &keelsonv1.TableSettings{FeedRetention: durationpb.New(chooseValue(w.random, 2*time.Second, time.Hour, time.Hour))}
		updateFeed(w, &keelsonv1.UpdateTableRequest{Settings: settings, Fields: []string{"feed_retention"}})
	})},
}})

var subscriptionNames = []string{"index", "cache", "audit"}

func injectWithFeed(inject func(w *world)) func(*injector) bool {
	return func(i *injector) bool {
		isEnabled := getState[feedOracle](i.world).isEnabled
		if isEnabled {
			inject(i.world)
		}
		return isEnabled
	}
}

func updateFeed(w *world, request *keelsonv1.UpdateTableRequest) {
	w.operator.callAdmin("UpdateTable", request, nil)
}

type subscribedKey struct{ subscription, partitionKey string }

type expectedChange struct {
	subscribedKey
	subscriptionID uint64
	entryID
	commitTime time.Duration
	// content is a result of describeMutation for each mutation, or purgeContent.
	content               string
	isDelivered, isPurged bool
}

const purgeContent = "purge"

type feedOracle struct {
	world *world
	// isEnabled is true if the run has subscriptions, and therefore a worker.
	isEnabled bool
	// changes is in commit order, as is each element of changesByKey.
	changes      []*expectedChange
	changesByKey map[subscribedKey][]*expectedChange
	// gaps holds the partitions in which a subscription has failed, by its ID.
	gaps           map[uint64][]*partitionRecord
	hasReportedGap map[string]bool
	outageEnds     map[string]time.Duration
}

func setUpFeed(w *world) {
	o := getState[feedOracle](w)
	*o = feedOracle{
		world: w, changesByKey: map[subscribedKey][]*expectedChange{}, gaps: map[uint64][]*partitionRecord{},
		hasReportedGap: map[string]bool{}, outageEnds: map[string]time.Duration{},
	}
	w.hooks.onCommit.subscribe(o.observeCommit)
	w.hooks.onCommand.subscribe(func(event commandEvent) { o.checkFailedSubscriptions(event.command) })
	w.hooks.onFinalCheck.subscribe(func(*world) { o.checkCompleteness() })
	if o.isEnabled = w.isSelected("feed") && (slices.Contains(w.selection.Focus, "feed") || w.drawChance(0.3)); o.isEnabled {
		w.workerCount = max(w.workerCount, 1)
		w.hooks.onFaultsStart.subscribe(func(*world) { updateFeed(w, &keelsonv1.UpdateTableRequest{AddSubscription: subscriptionNames[0]}) })
	}
}

func describeMutation(sortKey string, isPut bool, value []byte, expireTime id.Time) string {
	return fmt.Sprintf("{%q %t %q %d}", sortKey, isPut, value, expireTime)
}

func describeChange(change *keelsonv1.Change) (content string) {
	if change.Purged {
		content = purgeContent
	}
	for _, mutation := range change.Mutations {
		put := mutation.GetPut()
		content += describeMutation(limits.GetSortKey(mutation), put != nil, put.GetValue(), id.Time(put.GetExpireTime().AsTime().UnixMicro()))
	}
	return content
}

// describeBatch returns the change that batch makes to items. isDiscard is true if it deletes more than the feed's changes
// with one range, as only a discard does.
func describeBatch(batch partition.Batch) (partitionKey, content string, isDiscard bool) {
	for mutation := range batch.IterateMutations() {
		itemKey, sortKey, isItem := keys.SplitItemKey(mutation.Key)
		switch {
		case mutation.Operation == partition.OperationDeleteRange:
			isDiscard = isDiscard || findKind(mutation.Key) == keys.KindChange-1 && findKind(mutation.Value) > keys.KindFeedState
			if purgedKey, found := keys.FindPartitionKey(mutation.Key); found && findKind(mutation.Key) == 0 {
				partitionKey, content = purgedKey, purgeContent
			}
		case isItem && mutation.Operation == partition.OperationPut:
			header, value := partition.DecodeItem(mutation.Value)
			partitionKey, content = itemKey, content+describeMutation(sortKey, true, value, header.ExpireTime)
		case isItem:
			partitionKey, content = itemKey, content+describeMutation(sortKey, false, nil, 0)
		}
	}
	return partitionKey, content, isDiscard
}

func (o *feedOracle) observeCommit(event commitEvent) {
	w := o.world
	settings := getState[settingsState](w).findTable(event.partition, event.index).GetSettings()
	if len(settings.GetSubscriptions()) == 0 {
		return
	}
	partitionKey, content, isDiscard := describeBatch(event.batch)
	for mutation := range event.batch.IterateMutations() {
		const versionBytes = 8
		if suffix := mutation.Key[keys.MeasurePrefix(mutation.Key):]; mutation.Operation == partition.OperationPut &&
			findKind(mutation.Key) == keys.KindFeedState && suffix[0] == 'c' && len(mutation.Value) > versionBytes {
			o.observeGap(event.partition, binary.BigEndian.Uint64(suffix[1:]), isDiscard || limits.GetFeedRetention(settings) < time.Minute ||
				binary.BigEndian.Uint64(suffix[1:]) <= o.findFailedSubscriptionID())
		}
	}
	// The backup family proposes extents in a serving table. A real restore precedes every subscription.
	if content == "" || isDiscard || strings.HasPrefix(partitionKey, "restored-") {
		return
	}
	for _, subscription := range settings.Subscriptions {
		key := subscribedKey{subscription.Name, partitionKey}
		for _, earlier := range o.changesByKey[key] {
			earlier.isPurged = earlier.isPurged || content == purgeContent
		}
		added := &expectedChange{subscribedKey: key, subscriptionID: subscription.Id, entryID: event.entryID, commitTime: w.now, content: content}
		o.changes, o.changesByKey[key] = append(o.changes, added), append(o.changesByKey[key], added)
	}
}

func (o *feedOracle) observeGap(record *partitionRecord, subscriptionID uint64, hasCause bool) {
	isKnown := slices.ContainsFunc(o.gaps[subscriptionID], func(failed *partitionRecord) bool {
		return o.world.findKeyRange(failed.id).Overlaps(o.world.findKeyRange(record.id))
	})
	if !isKnown && !hasCause {
		o.world.reportViolation("feed: subscription %d has a gap in partition %v without a discard or a short retention", subscriptionID, record.id)
	}
	o.gaps[subscriptionID] = append(o.gaps[subscriptionID], record)
}

// consumeDelivery is the handler of each subscription.
func (o *feedOracle) consumeDelivery(delivery *keelsonv1.Delivery) *keelsonv1.DeliveryResult {
	w := o.world
	result := &keelsonv1.DeliveryResult{Id: delivery.Id, CountsAfterCancellation: true}
	if delivery.Gap != "" {
		w.counters["path: gap of a subscription reported"]++
		o.hasReportedGap[delivery.Subscription] = true
	}
	for _, change := range delivery.Changes {
		isDown := w.now < o.outageEnds[delivery.Subscription]
		if w.isScripted && isDown || w.injector.isEnabled && (isDown || w.drawChance(0.01)) {
			result.Error = "the consumer is down"
			break
		}
		o.checkChange(subscribedKey{delivery.Subscription, change.PartitionKey}, change)
		result.DeliveredCount++
	}
	return result
}

func (o *feedOracle) checkChange(key subscribedKey, change *keelsonv1.Change) {
	w, changes := o.world, o.changesByKey[key]
	delivered := entryID{id.ConfigurationNumber(change.ConfigurationNumber), id.Index(change.Version & (1<<partition.VersionIndexBits - 1))}
	index := slices.IndexFunc(changes, func(expected *expectedChange) bool { return expected.entryID == delivered })
	if index < 0 || changes[index].content != describeChange(change) {
		// The oracle sees no commit of a primary that a fork has abandoned.
		isAbandoned := o.hasFork(key, func(forks *forkHistory) bool { return delivered.number < forks.firstNumber || w.now <= forks.staleTime })
		o.reportUnlessWaived(isAbandoned, "feed: %+v received the change {%v}, which no committed entry has", key, change)
		return
	}
	found := changes[index]
	if found.isDelivered {
		w.counters["path: change delivered again"]++
		return
	}
	w.counters["path: change delivered"]++
	found.isDelivered = true
	for _, earlier := range changes[:index] {
		if earlier.subscriptionID == found.subscriptionID && !earlier.isDelivered && !earlier.isPurged {
			o.reportUnlessWaived(o.mayBeLost(earlier), "feed: %+v received the change %v before the change %v", key, delivered, earlier.entryID)
		}
	}
}

// hasFork reports whether the key's partition has had two histories, through a forced recovery or an undetectable rollback,
// that satisfy isMatch.
func (o *feedOracle) hasFork(key subscribedKey, isMatch func(*forkHistory) bool) bool {
	return slices.ContainsFunc(o.world.oracle.allPartitions, func(record *partitionRecord) bool {
		return record.forks.firstNumber != 0 && isMatch(&record.forks) && o.holdsKey(record, key)
	})
}

// mayBeLost reports whether change was committed before the end of an abandoned history.
func (o *feedOracle) mayBeLost(change *expectedChange) bool {
	return o.hasFork(change.subscribedKey, func(forks *forkHistory) bool { return change.commitTime <= forks.staleTime })
}

func (o *feedOracle) holdsKey(record *partitionRecord, key subscribedKey) bool {
	return o.world.findKeyRange(record.id).Contains(keys.AppendKeyPrefix(nil, record.id.GetTable(), key.partitionKey, keys.KindItem))
}

func (o *feedOracle) reportUnlessWaived(isWaived bool, format string, arguments ...any) {
	if isWaived {
		o.world.counters["path: feed check waived after a fork"]++
	} else {
		o.world.reportViolation(format, arguments...)
	}
}

// isSettled reports whether the consumer has received change, or need not.
func (o *feedOracle) isSettled(change *expectedChange) bool {
	w := o.world
	if change.isDelivered || change.isPurged || o.mayBeLost(change) || w.historyOracle.isKeyUnrecoverable(change.partitionKey) {
		return true
	}
	record := w.oracle.getPartition(w.findPartition(change.partitionKey))
	settings := getState[settingsState](w).findTable(record, record.lastIndex).GetSettings()
	if !slices.ContainsFunc(settings.GetSubscriptions(), func(s *keelsonv1.Subscription) bool { return s.Id == change.subscriptionID }) {
		return true
	}
	return o.hasReportedGap[change.subscription] && (change.subscriptionID <= o.findFailedSubscriptionID() ||
		slices.ContainsFunc(o.gaps[change.subscriptionID], func(failed *partitionRecord) bool { return o.holdsKey(failed, change.subscribedKey) }))
}

// findFailedSubscriptionID returns the highest wire.Table.FailedSubscriptionId that a replica has received.
func (o *feedOracle) findFailedSubscriptionID() (failedID uint64) {
	for _, table := range getState[settingsState](o.world).tablesByTerm {
		failedID = max(failedID, table.GetFailedSubscriptionId())
	}
	return failedID
}

// checkFailedSubscriptions requires that a promotion ends subscriptions only after their own table was permitted to lose entries.
func (o *feedOracle) checkFailedSubscriptions(command *wire.ReplicaCommand) {
	table := command.Configuration.GetTable()
	if command.Type != wire.CommandType_COMMAND_TYPE_PROMOTE || table.GetFailedSubscriptionId() == 0 {
		return
	}
	if !slices.ContainsFunc(o.world.oracle.allPartitions, func(record *partitionRecord) bool {
		return record.id.GetTable() == id.Table(table.Id) && record.forks.permitsQuarantine()
	}) {
		o.world.reportViolation("feed: the subscriptions of table %q have a gap without an earlier forced recovery or rollback", table.Name)
	}
}

func (o *feedOracle) checkCompleteness() {
	pending := slices.Clone(o.changes)
	if !o.world.runUntil(quiescenceTimeout, func() bool {
		for len(pending) > 0 && o.isSettled(pending[0]) {
			pending = pending[1:]
		}
		return len(pending) == 0
	}) {
		o.world.reportViolation("feed: the change %+v was not delivered within %v, and no gap was reported", *pending[0], quiescenceTimeout)
	}
}
