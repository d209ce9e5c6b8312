package activation

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// An event names its rows before it changes anything. A tryRead function reports whether they are all loaded; if not,
// the event ends, and runs again from its start after a load. Where several are combined, each runs even if an earlier
// one has failed, so that one load serves all.

// errNotLoaded ends a request that has missed a row and has changed nothing.
var errNotLoaded = errors.New("a row is not loaded")

// loadRetryDelay follows a load that has failed because its rows are damaged.
const loadRetryDelay = 500 * time.Millisecond

// deferredWork is an event that a later Tick runs, unless its primary has stopped.
type deferredWork struct {
	primary *primaryState
	run     func()
}

// loadAndRetry runs retry when the primary's misses are loaded, or some time after their load has failed.
func (s *Service) loadAndRetry(primary *primaryState, retry func()) {
	primary.LoadMisses(func(err *partition.LoadError) { s.retryAfterLoad(primary, err, retry) })
}

// loadWithReservation is loadAndRetry for work that must not keep held after a failed load.
func (s *Service) loadWithReservation(primary *primaryState, held *reservation, retry func()) {
	primary.LoadMisses(func(err *partition.LoadError) {
		if err != nil {
			s.releaseReservation(held)
		}
		s.retryAfterLoad(primary, err, retry)
	})
}

func (s *Service) retryAfterLoad(primary *primaryState, err *partition.LoadError, retry func()) {
	if err == nil {
		retry()
	} else if !errors.Is(err, partition.ErrPrimaryStopped) {
		s.deferWork(primary, loadRetryDelay, retry)
	}
}

// deferWork runs work after at most delay.
func (s *Service) deferWork(primary *primaryState, delay time.Duration, work func()) {
	s.deferred = append(s.deferred, deferredWork{primary, work})
	s.deferredDeadline = min(s.deferredDeadline, s.config.Now()+delay)
}

func (s *Service) runDeferredWork() {
	due := s.deferred
	s.deferred = nil
	s.deferredDeadline = NoDeadline
	for _, work := range due {
		if s.primaries[work.primary.GetID()] == work.primary {
			work.run()
		}
	}
}

func tryReadRow(primary *primaryState, key []byte, summarize partition.Summarizer) bool {
	_, _, isLoaded := primary.TryGet(key, summarize)
	return isLoaded
}

// tryReadCounters reads the partition's counters once. No instance, outbox or queue exists before that.
func (s *Service) tryReadCounters(primary *primaryState) bool {
	if primary.hasCounters {
		return true
	}
	numberLimit, hasNumberLimit := readCounter(primary, kindNumberLimit)
	effectCount, hasEffectCount := readCounter(primary, kindEffectCount)
	sweep, hasTimeOffset := readTimerSweep(primary)
	cutMark, hasCutMark := readCutMark(primary)
	if !hasNumberLimit || !hasEffectCount || !hasTimeOffset || !hasCutMark {
		return false
	}
	primary.hasCounters = true
	primary.numbers = numberBlock{next: max(numberLimit, 1), limit: max(numberLimit, 1)}
	primary.effectCount = effectCount
	primary.cutMark = cutMark
	primary.sweep = sweep
	s.stats.UndeliveredEffects += effectCount
	return true
}

// tryReadInstance names the rows of loadInstance.
func (s *Service) tryReadInstance(primary *primaryState, key instanceKey) bool {
	return primary.instances[key] != nil || s.tryReadInstanceRows(primary, key)
}

// tryReadInstanceRows is tryReadInstance for an event that can unload the instance before it uses it.
func (s *Service) tryReadInstanceRows(primary *primaryState, key instanceKey) bool {
	isLoaded := s.tryReadCounters(primary)
	isLoaded = tryReadRow(primary, s.makeKey(primary, key, kindControl), nil) && isLoaded
	return tryReadRow(primary, s.makeKey(primary, key, kindState), summarizeState) && isLoaded
}

// tryReadRequest names the rows with which a request is admitted and finds its workflow.
func (s *Service) tryReadRequest(primary *primaryState, key instanceKey, operation *kv.Operation) bool {
	isLoaded := s.config.Items.TryReadOperation(primary.Primary, operation)
	return s.tryReadInstance(primary, key) && isLoaded
}

// tryReadState names the row of readState.
func (s *Service) tryReadState(workflow *instance) bool {
	return workflow.isStateCached || !workflow.control.hasState || tryReadRow(workflow.primary, s.makeKey(workflow.primary, workflow.key, kindState), nil)
}

// tryReadTimers names the rows of discardTimers.
func (s *Service) tryReadTimers(workflow *instance) bool {
	return s.scanTimers(workflow, func(string, *wire.StoredMessage) bool { return true })
}

// tryReadResult names the rows of finishStep or finishRun.
func (s *Service) tryReadResult(finished *task, result *keelsonv1.TaskResult) bool {
	workflow := finished.instance
	primary := workflow.primary
	if finished == workflow.run {
		return result.Error != "" || s.tryReadTimers(workflow)
	}
	isLoaded := finished.call == nil || s.tryReadCallResult(workflow, finished.call)
	if len(result.Conditions)+len(result.Mutations)+len(result.Timers)+len(result.Effects) > 0 {
		if result.Error != "" || validateResult(workflow, result) != nil {
			return isLoaded
		}
		isLoaded = s.config.Items.TryReadChanges(primary.Primary, workflow.key.workflowID, result.Conditions, result.Mutations) && isLoaded
	}
	if result.State == nil && hasChanges(result) {
		isLoaded = s.tryReadState(workflow) && isLoaded
	}
	if result.Disposition != keelsonv1.Disposition_DISPOSITION_CONTINUE {
		isLoaded = s.tryReadTimers(workflow) && isLoaded
	} else if workflow.control.timerCount > 0 {
		for _, change := range result.Timers {
			isLoaded = tryReadRow(primary, s.makeTimerKey(workflow, change.Name), summarizeMessage) && isLoaded
		}
	}
	for _, effect := range result.Effects {
		isLoaded = s.tryReadOutbox(primary, makeEffectOutboxKey(workflow, effect)) && isLoaded
	}
	// A new effect must not overwrite one that the search has yet to find.
	for index := 0; primary.isSearchingEffects && isLoaded && index < len(result.Effects); index++ {
		isLoaded = s.adoptEffects(primary, makeEffectOutboxKey(workflow, result.Effects[index]))
	}
	return isLoaded
}

// tryReadCallResult names the row of answerDuplicate.
func (s *Service) tryReadCallResult(workflow *instance, queued *call) bool {
	return !queued.canBeDuplicate() || s.config.Items.TryReadOperation(workflow.primary.Primary, &queued.operation)
}

// tryReadOutbox names the row of readOutbox.
func (s *Service) tryReadOutbox(primary *primaryState, key outboxKey) bool {
	return tryReadRow(primary, s.makeOutboxKey(primary, key, kindOutbox), nil)
}

// summarizeState serves the readers that need only the existence of a state record.
func summarizeState([]byte) []byte { return nil }

// summarizeMessage removes the payload of a wire.StoredMessage.
func summarizeMessage(data []byte) []byte {
	message := &wire.StoredMessage{}
	decodeRecord(data, message)
	message.Payload = nil
	summary, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return summary
}

func readCounter(primary *primaryState, kind keys.Kind) (value uint64, isLoaded bool) {
	data, _, isLoaded := primary.TryGet(keys.AppendPartitionPrefix(nil, primary.GetRange(), kind), nil)
	value, _ = binary.Uvarint(data)
	return value, isLoaded
}
