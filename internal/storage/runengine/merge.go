package runengine

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// mergeRetryDelay follows a lack of space.
const mergeRetryDelay = time.Second

// mergeScheduler plans, runs and paces the merges. Engine.mutex guards it.
type mergeScheduler struct {
	engine *Engine
	// unreviewed holds the partitions that may need a merge.
	unreviewed  []*partitionState
	idleWriters []*extentWriter
	// blocked holds the partitions whose next merge is large, while another large one runs.
	blocked        []*partitionState
	isLargeRunning bool
	// postponed holds the partitions whose merge has lacked space. They are reviewed again at retryTime.
	postponed []*partitionState
	retryTime time.Duration
	pacer     mergePacer
}

// mergeJob is a running merge.
type mergeJob struct {
	mergePlan
	partition *partitionState
	// input is pinned.
	input *version
	// erased holds the deleted ranges that need an erasure. Engine.mutex guards it.
	erased []keys.Range
	// remaining is the part of keyRange that no commit has deleted since the start. Engine.mutex guards it.
	remaining     keys.RangeSet
	isCancelled   atomic.Bool
	hasItemFilter bool
	segments      []segment
}

func (j *mergeJob) recordDeletion(deleted keys.RangeSet) {
	j.remaining = j.remaining.Subtract(deleted)
	// This ends the merge of a dropped partition, whose files it pins.
	j.isCancelled.Store(!slices.ContainsFunc(j.input.runs, func(input sortedRun) bool {
		return j.includesRun(input.sequence) &&
			slices.ContainsFunc(j.remaining, func(keyRange keys.Range) bool { return len(input.findSegments(keyRange)) > 0 })
	}))
}

func (s *mergeScheduler) requestReviewLocked(p *partitionState) {
	if !p.isUnreviewed {
		p.isUnreviewed = true
		s.unreviewed = append(s.unreviewed, p)
		s.engine.common.OnWork()
	}
}

// requestRangeMerge asks for the removal of the deletes in keyRange, which it retains. It does not block.
func (s *mergeScheduler) requestRangeMerge(partitionID id.Partition, keyRange keys.Range) {
	e := s.engine
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if p := e.partitions[partitionID]; p != nil && len(p.merges) == 0 {
		p.policy.deletedRange = keyRange
		s.requestReviewLocked(p)
	}
}

// runMerges performs one merge, or a batch of small ones.
func (s *mergeScheduler) runMerges() (hasWorked bool, err error) {
	jobs, writer := s.selectMerges()
	if len(jobs) == 0 {
		return false, nil
	}
	return true, s.executeMerges(jobs, writer)
}

func (s *mergeScheduler) executeMerges(jobs []*mergeJob, writer *extentWriter) (err error) {
	e := s.engine
	start := e.options.GetTime()
	writer.onWrite = func(byteCount int) { start = s.paceMerge(start, byteCount) }
	for _, job := range jobs {
		if err = s.writeMerge(job, writer); err != nil {
			break
		}
	}
	if err == nil {
		err = writer.flushBatch()
	}
	for _, job := range jobs {
		s.finishMerge(job, err)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.statistics.mergedBytes.Add(writer.releaseBatchLocked())
	s.idleWriters = append(s.idleWriters, writer)
	if errors.Is(err, engine.ErrStale) {
		return nil
	}
	return err
}

func (s *mergeScheduler) selectMerges() (jobs []*mergeJob, writer *extentWriter) {
	e := s.engine
	now := e.options.GetTime()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if now >= s.retryTime {
		for _, p := range s.postponed {
			s.requestReviewLocked(p)
		}
		s.postponed = nil
	}
	for batchBytes := int64(0); len(s.unreviewed) > 0 && batchBytes < e.options.Tuning.MinOwnFileBytes; {
		p := s.unreviewed[0]
		s.unreviewed = fifo.DropPrefix(s.unreviewed, 1)
		p.isUnreviewed = false
		if job := s.startMergeLocked(p); job != nil {
			jobs = append(jobs, job)
			batchBytes += job.inputBytes
		}
		// Queries wait for the mutex, and thousands of partitions may need no merge.
		e.mutex.Unlock()
		e.mutex.Lock()
	}
	if len(jobs) == 0 {
		return nil, nil
	}
	if len(s.unreviewed) > 0 {
		e.common.OnWork()
	}
	if last := len(s.idleWriters) - 1; last >= 0 {
		writer, s.idleWriters = s.idleWriters[last], s.idleWriters[:last]
		return jobs, writer
	}
	return jobs, &extentWriter{engine: e}
}

// isLargeMerge reports whether plan needs the only slot for a large merge.
func (s *mergeScheduler) isLargeMerge(plan *mergePlan) bool {
	return plan.inputBytes > s.engine.options.Tuning.LargeMergeBytes && !plan.isUrgent
}

func (s *mergeScheduler) startMergeLocked(p *partitionState) *mergeJob {
	maxInputBytes := int64(math.MaxInt64)
	if s.isLargeRunning || p.policy.lacksSpace {
		maxInputBytes = s.engine.options.Tuning.LargeMergeBytes
	}
	plan, isNeeded := s.planMerge(p, maxInputBytes)
	p.policy.lacksSpace = false
	if !isNeeded {
		return nil
	}
	if s.isLargeMerge(&plan) {
		if s.isLargeRunning {
			if !slices.Contains(s.blocked, p) {
				s.blocked = append(s.blocked, p)
			}
			return nil
		}
		s.isLargeRunning = true
	}
	if plan.lowSequence == baseSequence {
		p.policy.deletedRange, p.policy.needsRewriteForSpace = keys.Range{}, false
	}
	job := &mergeJob{mergePlan: plan, partition: p, input: p.current, remaining: keys.RangeSet{plan.keyRange}}
	job.hasItemFilter = p.policy.needsItemFilter()
	job.input.referenceCount.Add(1)
	p.merges = append(p.merges, job)
	return job
}

func (s *mergeScheduler) writeMerge(job *mergeJob, writer *extentWriter) error {
	var merger engine.Merger
	merger.Reset(&partition.Query{Range: job.keyRange})
	defer merger.Close()
	var older []sortedRun
	for index := range job.input.runs {
		if input := &job.input.runs[index]; job.includesRun(input.sequence) {
			cursor := s.engine.newCursor(job.partition.id, input.findSegments(job.keyRange), job.keyRange, readForMerge)
			cursor.horizon = job.input.horizon
			merger.AddSource(cursor, nil)
			if older = job.input.runs[index+1:]; len(older) == 0 || !job.includesRun(older[0].sequence) {
				cursor.output = &writer.builder
			}
		}
	}
	err := writer.beginOutput(outputPlan{
		expectedBytes: job.outputBytes, isBase: job.lowSequence == baseSequence, hasItemFilter: job.hasItemFilter,
	})
	for rowCount := 1; err == nil; rowCount++ {
		if awaitCore := s.engine.common.AwaitCore; awaitCore != nil && rowCount%engine.RowsPerStep == 0 && s.engine.behindCount.Load() == 0 {
			awaitCore()
		}
		var row *partition.Mutation
		if row, err = merger.ExecuteRow(); row == nil {
			break
		}
		if job.isCancelled.Load() {
			return engine.ErrStale
		}
		if deletedBytes, isNeeded := reviewRow(row, older); isNeeded {
			err = writer.addRow(row, deletedBytes)
		}
	}
	if err != nil {
		return err
	}
	job.segments, err = writer.finishOutput()
	return err
}

// finishMerge installs the output if the whole batch has succeeded.
func (s *mergeScheduler) finishMerge(job *mergeJob, err error) {
	e := s.engine
	defer e.releaseVersion(job.input)
	p := job.partition
	e.mutex.Lock()
	defer e.mutex.Unlock()
	p.merges = slices.DeleteFunc(p.merges, func(running *mergeJob) bool { return running == job })
	e.recordMergeErasureLocked(job)
	if p.current.isEmpty() {
		// A sync forgets a dropped partition only if it has no merge.
		e.markUnsyncedLocked(p)
		e.requestSyncLocked(reclaimDelay)
	}
	if s.isLargeMerge(&job.mergePlan) {
		s.isLargeRunning = false
		for _, blocked := range s.blocked {
			s.requestReviewLocked(blocked)
		}
		s.blocked = nil
	}
	if errors.Is(err, engine.ErrDiskFull) {
		p.policy.lacksSpace, p.policy.needsRewriteForSpace = true, true
		s.postponed = append(s.postponed, p)
		s.retryTime = e.options.GetTime() + mergeRetryDelay
		return
	}
	if err != nil {
		s.requestReviewLocked(p)
		return
	}
	var output []segment
	for _, written := range job.segments {
		output = written.appendIntersection(output, job.remaining)
	}
	addOwnerLocked(p, output)
	runs := removeRanges(p.current.runs, job.remaining, func(sequence uint64, _ *segment) bool { return job.includesRun(sequence) })
	e.installLocked(p, insertSegments(runs, job.getOutputSequence(), output), p.current.progress)
}
