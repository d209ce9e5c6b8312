package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

// The indexes in featureExample.steps.
const (
	sinkRequestIndex = iota + 6
	workflowRequestIndex
	timedOutRequestIndex
	receiverIndex
	sinkReplyIndex
	workflowReplyIndex
	timeoutReplyIndex
)

// featureExample is an example with three requests, a split, and a feed of the register and of a purged key.
type featureExample struct {
	*example
	attempt *workerEvent
	feed    *feedRecord
	// mutateHistory changes the history that the steps imply.
	mutateHistory func([]historyEntry) []historyEntry
}

func newFeatureExample() *featureExample {
	e := &featureExample{example: newExample(), mutateHistory: func(entries []historyEntry) []historyEntry { return entries }}
	e.addStep("", command{Request: &requestPlan{Timeout: time.Minute}})
	e.addStep("", command{Request: &requestPlan{Timeout: time.Minute, Receiver: e.account.Key}})
	e.addStep("", command{Request: &requestPlan{Timeout: 4 * time.Second}})
	e.addStep("", command{RequestNonce: "nonce-8"})
	e.addStep("", command{Reply: &reply{
		Name: "nonce-7", Sink: replySinkName, Status: workflow.ReplyOK, Output: accountState{Nonce: "attempt"}, IdempotencyKey: "key", PendingCount: 2,
	}})
	e.addStep("", command{Reply: &reply{
		Name: "nonce-8", WorkflowID: e.account.Key, Status: workflow.ReplyOK, Output: accountState{Nonce: "nonce-10"}, PendingCount: 1,
	}})
	e.addStep("", command{Reply: &reply{Name: "nonce-9", Sink: replySinkName, Status: workflow.ReplyTimedOut}})
	e.WorkerEvents = append(e.WorkerEvents, workerEvent{
		WorkflowID: e.account.Key, Nonce: "nonce-7", IdempotencyKey: "key", sinkAttempt: sinkAttempt{AttemptNonce: "attempt", Status: workflow.ReplyOK},
	})
	e.attempt = &e.WorkerEvents[len(e.WorkerEvents)-1]
	e.Splits = []*splitRecord{{Index: 1, FinalIndex: 17, InitialCount: 4}}
	e.AutomaticSplits = &automaticSplits{
		IndexLists: [][]uint32{{0, 1, 2, 3}, {0, 6, 7, 2, 3}, {0, 16, 17, 7, 2, 3}}, FinalIndexes: map[string]uint32{e.register.Key: 17},
	}
	e.HistoryReads = []*historyRead{{
		interval: makeSecondInterval(10), IsPresent: map[string]bool{"second": true},
		Calls: map[string]interval{"first": makeSecondInterval(1), "second": makeSecondInterval(9)},
	}}
	e.addFeed()
	return e
}

func makeFeedEvent(key string, version uint64, sortKeysAndValues ...string) feedEvent {
	event := feedEvent{Table: "default", Key: key, ConfigurationNumber: 5, Version: version, Purged: len(sortKeysAndValues) == 0}
	for pair := range slices.Chunk(sortKeysAndValues, 2) {
		event.Mutations = append(event.Mutations, feedMutation{SortKey: pair[0], ValueDigest: xxh3.HashString(pair[1])})
	}
	return event
}

// addRecoveryAndGap ends the feed with a gap at gapDelay after a forced recovery of table.
func (e *featureExample) addRecoveryAndGap(table string, gapDelay time.Duration) {
	e.GapCauseTimes = map[string]time.Duration{table: time.Hour}
	e.feed.Events = append(e.feed.Events, feedEvent{Time: time.Hour + gapDelay, Table: "default", Gap: "a forced recovery"})
}

// addFeed delivers both writes, the first one again, and of the key "purged" its first put, the purge and its last put.
func (e *featureExample) addFeed() {
	e.register.Table = "default"
	key, state := &expiringKey{Key: "purged"}, expiringState{}
	for index, kind := range []string{"puts", "puts", purgeKind, "puts"} {
		current := expiringOperation{interval: makeSecondInterval(2 * index), Kind: kind, Observed: state}
		if kind != purgeKind {
			current.Put = &expiringItem{item{"a", nil, uint64(index + 1)}, maxTime}
			current.State = expiringState{"a": *current.Put}
		}
		key.Operations, state = append(key.Operations, current), current.State
	}
	first := makeFeedEvent("register", 10, countKey, "1", "a", "first", writePrefix+"first", "")
	e.ExpiringKeys, e.Feeds = []*expiringKey{key}, []feedRecord{{Table: "default", Events: []feedEvent{
		first, makeFeedEvent("register", 20, countKey, "2", "a", "second", writePrefix+"second", ""), first,
		makeFeedEvent("purged", 1, "a", ""), makeFeedEvent("purged", 3), makeFeedEvent("purged", 4, "a", ""),
	}}}
	e.feed = &e.Feeds[0]
}

func (e *featureExample) checkRecord() violations {
	e.storeSteps()
	steps := listSteps(e.account)
	model := newHistoryModel(&e.roundRecord, map[*keyHistory][]committedStep{e.account: steps})
	for _, step := range steps {
		e.account.History = append(e.account.History, model.predictEntry(step, historyEntry{}))
	}
	e.account.History = e.mutateHistory(e.account.History)
	found, _ := checkRecord(&e.roundRecord)
	return found
}

func (e *featureExample) getReply(index int) *reply { return e.steps[index].Command.Reply }

func (e *featureExample) deleteFeedEvents(start, end int) {
	e.feed.Events = slices.Delete(e.feed.Events, start, end)
}

func mutateHistoryEntry(index int, mutate func(*historyEntry)) func(*featureExample) {
	return func(e *featureExample) {
		e.mutateHistory = func(entries []historyEntry) []historyEntry {
			mutate(&entries[index])
			return entries
		}
	}
}

type featureMutation struct {
	name     string
	violated promise
	mutate   func(e *featureExample)
}

var featureMutations = []featureMutation{
	{"lost reply", promiseReplyOnce, func(e *featureExample) { e.steps[timeoutReplyIndex].Command = command{} }},
	{"second reply", promiseReplyOnce, func(e *featureExample) { e.addStep("", e.steps[timeoutReplyIndex].Command) }},
	{"wrong pending count", promiseReplyOnce, func(e *featureExample) { e.getReply(sinkReplyIndex).PendingCount-- }},
	{"early timeout", promiseReplyStatus, func(e *featureExample) { e.steps[timedOutRequestIndex].Command.Request.Timeout += time.Microsecond }},
	{"output of no attempt", promiseReplyStatus, func(e *featureExample) { e.attempt.AttemptNonce = "other" }},
	{"failure after a transient error", promiseReplyStatus, func(e *featureExample) {
		received := e.getReply(sinkReplyIndex)
		e.attempt.Status, received.Status, received.Output.Nonce, received.Error = 0, workflow.ReplyFailed, "", "attempt"
	}},
	{"reply with another key", promiseReplyStatus, func(e *featureExample) { e.getReply(sinkReplyIndex).IdempotencyKey = "other" }},
	{"result without a step", promiseReplyStatus, func(e *featureExample) { e.steps[receiverIndex].Command = command{} }},
	{"failure of a committed step", promiseReplyStatus, func(e *featureExample) {
		*e.getReply(workflowReplyIndex) = reply{Name: "nonce-8", WorkflowID: "account", Status: workflow.ReplyFailed, Error: requestedFailureText, PendingCount: 1}
		e.steps[workflowRequestIndex].Command.Request.Fails = true
	}},
	{"request runs twice", promiseMessages, func(e *featureExample) { e.addStep("", e.steps[receiverIndex].Command) }},
	{"request overtakes a message", promiseMessages, func(e *featureExample) {
		e.steps[workflowRequestIndex].Command.Receiver = e.account.Key
		e.addStep("", command{ID: "nonce-8", Sender: e.account.Key})
	}},
	{"attempt of a fenced step", promiseRequestAttempts, func(e *featureExample) { e.attempt.Nonce = "fenced" }},
	{"request of a fenced step", promiseRequestAttempts, func(e *featureExample) { e.addStep("", command{RequestNonce: "fenced"}) }},
	{"attempt after the timeout", promiseRequestAttempts, func(e *featureExample) { e.attempt.MinStartTime = 2 * time.Minute }},
	{"deadline includes the transit", promiseRequestAttempts, func(e *featureExample) { e.attempt.Deadline = 2 * time.Minute }},
	{"attempt after a timeout in a pause", promiseRequestAttempts, func(e *featureExample) { e.Pauses = []interval{{26 * time.Second, time.Hour}} }},
	{"receiving step after the timeout", promiseRequestAttempts, func(e *featureExample) { e.steps[workflowRequestIndex].Command.Request.Timeout = time.Second }},
	{"attempts with two keys", promiseIdempotencyKey, func(e *featureExample) {
		e.WorkerEvents = append(e.WorkerEvents, *e.attempt)
		e.WorkerEvents[len(e.WorkerEvents)-1].IdempotencyKey = "other"
	}},
	{"request with the key of an effect", promiseIdempotencyKey, func(e *featureExample) { e.attempt.IdempotencyKey = "key-nonce-7" }},

	{"history lacks a step", promiseHistory, func(e *featureExample) {
		e.mutateHistory = func(entries []historyEntry) []historyEntry { return entries[:len(entries)-1] }
	}},
	{"history has a fenced step", promiseHistory, mutateHistoryEntry(2, func(entry *historyEntry) { entry.ActivationNumber-- })},
	{"history has another key", promiseHistory, mutateHistoryEntry(0, func(entry *historyEntry) { entry.Effects[0].IdempotencyKey = "key-nonce-2" })},
	{"history has another cause", promiseHistory, mutateHistoryEntry(1, func(entry *historyEntry) { entry.Cause = keelsonv1.StepCause_STEP_CAUSE_CALL })},
	{"history lacks a sender", promiseHistory, mutateHistoryEntry(receiverIndex, func(entry *historyEntry) { entry.SenderID = "" })},
	{"record expires early", promiseHistory, func(e *featureExample) { e.HistoryReads[0].IsPresent["second"] = false }},
	{"record outlasts its retention", promiseHistory, func(e *featureExample) { e.HistoryReads[0].IsPresent["first"] = true }},

	{"feed skips a change", promiseFeedOrder, func(e *featureExample) { e.feed.Events = slices.Concat(e.feed.Events[1:2], e.feed.Events[3:]) }},
	{"feed reorders changes", promiseFeedOrder, func(e *featureExample) { e.deleteFeedEvents(0, 1) }},
	{"feed omits a purge", promiseFeedOrder, func(e *featureExample) { e.deleteFeedEvents(4, 5) }},
	{"duplicate has a higher number", promiseFeedOrder, func(e *featureExample) { e.feed.Events[2].ConfigurationNumber++ }},
	{"change has a lower number", promiseFeedOrder, func(e *featureExample) { e.feed.Events[1].ConfigurationNumber-- }},
	{"feed lacks the last change", promiseFeedComplete, func(e *featureExample) { e.deleteFeedEvents(1, 2) }},
	{"silent gap after the retention", promiseFeedComplete, func(e *featureExample) { e.feed.MayHaveGap, e.feed.Events = true, nil }},
	{"gap within the retention", promiseFeedContent, func(e *featureExample) { e.feed.Events[2] = feedEvent{Table: "default", Gap: "lag"} }},
	{"gap before the forced recovery", promiseFeedContent, func(e *featureExample) { e.addRecoveryAndGap("default", -time.Second) }},
	{"gap after another table's recovery", promiseFeedContent, func(e *featureExample) { e.addRecoveryAndGap(resizedTable, time.Second) }},
	{"gap without a cause hides a change", promiseFeedComplete, func(e *featureExample) { e.feed.Events[1] = feedEvent{Table: "default", Gap: "lag"} }},
	{"feed skips a change before its gap", promiseFeedOrder, func(e *featureExample) {
		e.feed.Events = slices.Concat(e.feed.Events[1:2], e.feed.Events[3:])
		e.addRecoveryAndGap("default", time.Second)
	}},
	{"uncommitted change", promiseFeedContent, func(e *featureExample) { e.feed.Events[2].Version = 15 }},
	{"changed value", promiseFeedContent, func(e *featureExample) { e.feed.Events[1].Mutations[0].ValueDigest++ }},
	{"put arrives as a delete", promiseFeedContent, func(e *featureExample) { e.feed.Events[5].Mutations[0].Deleted = true }},
	{"wrong expiry time", promiseFeedContent, func(e *featureExample) { e.feed.Events[5].Mutations[0].ExpireTime = monotonicEpoch }},
	{"restored table has the subscription", promiseFeedContent, func(e *featureExample) { e.feed.Events[2].Table = "restored" }},
	{"purged change is delivered", promiseFeedPurge, func(e *featureExample) { e.feed.Events[3].ConsumerStart = time.Minute }},

	{"undone split", promiseSplit, func(e *featureExample) { e.Splits[0].FinalIndex = 1 }},
	{"undone automatic split", promiseSplit, func(e *featureExample) { e.AutomaticSplits.addIndexList([]uint32{0, 6, 7, 2, 3}) }},
	{"large partition stays whole", promiseAutomaticSplit, func(e *featureExample) { e.register.FinalItems[2].Value = make([]byte, maxPartitionBytes) }},
	{"key in another partition's child", promiseSplit, func(e *featureExample) { e.Splits[0].FinalIndex = 8 }},
}

func TestChecksDetectMutatedFeatureRecords(t *testing.T) {
	requireDetections(t, newFeatureExample, featureMutations)
	recovered := newFeatureExample()
	recovered.deleteFeedEvents(1, 2)
	recovered.addRecoveryAndGap("default", time.Second)
	if found := recovered.checkRecord(); len(found) > 0 {
		t.Fatalf("the valid record with a gap has the violations %v", found)
	}
}

func requireDetections(t *testing.T, newValidExample func() *featureExample, mutations []featureMutation) {
	if found := newValidExample().checkRecord(); len(found) > 0 {
		t.Fatalf("the valid record has the violations %v", found)
	}
	for _, current := range mutations {
		mutated := newValidExample()
		current.mutate(mutated)
		if found := mutated.checkRecord(); len(found[current.violated]) == 0 {
			t.Errorf("mutation %q has the violations %v, expected one of %q", current.name, found, current.violated)
		}
	}
}
