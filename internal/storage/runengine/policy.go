package runengine

import (
	"slices"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// Runs merge for their size, or for the disk reads that a merge would have saved. Only a primary has reads, and a partition
// whose keys go quiet has few to save. journal/merge-policy.md compares the options.
const (
	// At least tierWidth consecutive runs merge when none is much larger than the newer ones together. The small runs
	// merge into the base run when they reach maxSmallRatio times its size, and for their reads from minSmallRatio on.
	tierWidth                    = 8
	minSmallRatio, maxSmallRatio = 0.02, 0.5
	// Merging bytesPerRead takes the disk about the time of one read, and merging busyBytesPerRead the processor. A merge of
	// small runs gets smallRunFactor times that, because it includes the latest flush, which has had no time to cause any read.
	bytesPerRead, busyBytesPerRead, smallRunFactor = 7 << 10, 2 << 10, 2
	// maxUnreviewedCount is the longest queue of reviews with which merges keep up.
	maxUnreviewedCount = 16
	// A partition without commits is reviewed after every reviewQueryCount queries.
	reviewQueryCount = 4096
	// An item filter is worth its memory if it saves a disk read for each bytesPerAbsentItem of committed data. New extents
	// then get one for itemFilterCommitCount commits.
	bytesPerAbsentItem, itemFilterCommitCount = 4 << 10, 64
	// deletedRatio is the part of the base run that deletes may hide before a merge frees it.
	deletedRatio = 0.1
	// maxMergeWidth bounds the read buffers of a merge.
	maxMergeWidth = 32
	// From behindRunCount runs in any partition on, merges are faster, and from overdueRunCount on they are not paced. From
	// congestedRunCount on, writes are refused.
	behindRunCount, overdueRunCount, congestedRunCount = 40, 64, 96
)

// policyState is what the merge policy knows about a partition besides its version.
type policyState struct {
	// queryCount is the number of queries since the last commit.
	queryCount int
	// absentItemCount is the number of disk reads since the last commit that item filters have saved, or could have.
	// It needs no lock.
	absentItemCount       atomic.Int64
	itemFilterCommitsLeft int
	// isCopying suspends merges into the base run, which would rewrite what the copy has just written.
	isCopying bool
	// overlaySequence is the newest run to which the chunks of that copy have added. Merges of those are suspended too.
	overlaySequence uint64
	// lacksSpace lets a small merge precede the large one that has not fitted on the disk.
	lacksSpace bool
	// needsRewriteForSpace is true from a lack of space until the next merge into the base run, which may free some.
	needsRewriteForSpace bool
	// deletedRange, unless its End is nil, holds deletes that slow scans down.
	deletedRange keys.Range
}

func (s *policyState) recordCommit(change *engine.Change) {
	s.queryCount = 0
	s.itemFilterCommitsLeft = max(s.itemFilterCommitsLeft-1, 0)
	if s.absentItemCount.Swap(0)*bytesPerAbsentItem > int64(change.ByteCount) {
		s.itemFilterCommitsLeft = itemFilterCommitCount
	}
	if s.isCopying = change.IsCopying; !s.isCopying {
		s.overlaySequence = baseSequence
	}
}

func (s *policyState) needsItemFilter() bool { return s.itemFilterCommitsLeft > 0 }

// mergePlan names the rows of keyRange in the runs whose sequence is in [lowSequence, highSequence].
type mergePlan struct {
	lowSequence, highSequence uint64
	keyRange                  keys.Range
	inputBytes, outputBytes   int64
	// isUrgent marks a merge of the newest runs of a partition that is behind. It waits for no large merge, because writes
	// would be refused until that ends.
	isUrgent bool
}

func (m *mergePlan) includesRun(sequence uint64) bool {
	return sequence >= m.lowSequence && sequence <= m.highSequence
}

// getOutputSequence returns the run that receives the rows.
func (m *mergePlan) getOutputSequence() uint64 {
	if m.lowSequence == baseSequence {
		return baseSequence
	}
	return m.highSequence
}

// planMerge returns false if the partition needs no merge that can start now.
func (s *mergeScheduler) planMerge(p *partitionState, maxInputBytes int64) (plan mergePlan, isNeeded bool) {
	runs := p.current.runs
	// A retired partition merges only so that its runs slow down no other partition.
	if len(runs) == 0 || p.current.isRetired && len(runs) < behindRunCount {
		return plan, false
	}
	// Runs that are newer than those of the running merges are independent of them.
	minSequence := p.policy.overlaySequence
	for _, running := range p.merges {
		minSequence = max(minSequence, running.highSequence)
	}
	// A merge would have to skip an unreadable segment, which would lose its rows and its deletes.
	unreadableIndex := slices.IndexFunc(runs, func(stored sortedRun) bool { return stored.hasUnreadable })
	if unreadableIndex >= 0 {
		minSequence = max(minSequence, runs[unreadableIndex].sequence)
	}
	canRewrite := len(p.merges) == 0 && unreadableIndex < 0
	count := 0
	for count < len(runs) && runs[count].sequence > minSequence {
		count++
	}
	tier, hasTier := planTierMerge(runs[:count])
	// A merge into the base run removes no run before its last slice, which in a large partition is minutes away.
	isBehind := hasTier && len(runs) >= behindRunCount
	tier.isUrgent = isBehind && tier.inputBytes <= maxMergeWidth*s.engine.options.Tuning.LargeMergeBytes
	isTierFirst := tier.isUrgent || isBehind && !p.policy.needsRewriteForSpace
	if canRewrite && !p.policy.isCopying && !isTierFirst {
		if plan, isNeeded = s.planRewrite(p); isNeeded && plan.inputBytes <= maxInputBytes {
			return plan, true
		}
	}
	if !hasTier && s.canMergeForReads() {
		tier, hasTier = planReadMerge(runs[:count], maxInputBytes, smallRunFactor*s.getBytesPerRead())
	}
	if canRewrite && p.policy.isCopying && !hasTier {
		// The erasure of a shared file must not wait for the copy.
		plan, isNeeded = planSparseRewrite(runs)
		return plan, isNeeded && !s.isLargeMerge(&plan)
	}
	if hasTier {
		return tier, true
	}
	return plan, isNeeded
}

// canMergeForReads reports whether the paced merges keep up. Merges for reads would otherwise displace those for size.
func (s *mergeScheduler) canMergeForReads() bool {
	return s.engine.behindCount.Load() == 0 && len(s.unreviewed) <= maxUnreviewedCount
}

// getBytesPerRead returns the size of the merge that one extra read justifies.
func (s *mergeScheduler) getBytesPerRead() int64 {
	if s.engine.common.GetBackgroundCores() != 0 {
		return busyBytesPerRead
	}
	return bytesPerRead
}

// planRewrite finds the merges that involve the base run or free a sparse file.
func (s *mergeScheduler) planRewrite(p *partitionState) (plan mergePlan, isNeeded bool) {
	runs := p.current.runs
	if p.policy.deletedRange.End != nil {
		plan, _ = measureBaseMerge(p.current, p.policy.deletedRange)
		return plan, true
	}
	// Partitions of equal size would otherwise all rewrite their base runs at the same time.
	jitter := 0.75 + 0.5*getJitter(p.id, s.engine.options.Tuning.JitterSeed)
	// The slice with the most debt is first, so that every slice gets its turn under a steady load.
	bestScore := 1.0
	for _, keyRange := range listBaseSlices(runs, s.engine.options.Tuning.MaxFileBytes/4) {
		candidate, debt := measureBaseMerge(p.current, keyRange)
		score := max(float64(debt.smallBytes)/maxSmallRatio/jitter, float64(debt.deletedBytes)/deletedRatio) / float64(debt.baseBytes+1)
		score = max(score, debt.expiry.computeScore(candidate.inputBytes))
		if float64(debt.smallBytes) > minSmallRatio*float64(debt.baseBytes) && s.canMergeForReads() {
			score = max(score, debt.extraReadCount*float64(s.getBytesPerRead())/jitter/float64(candidate.inputBytes))
		}
		if score >= bestScore {
			plan, isNeeded, bestScore = candidate, true, score
		}
	}
	if isNeeded && !p.policy.lacksSpace {
		return plan, true
	}
	// A merge that does not fit must not hold up a smaller rewrite, which frees space.
	if rewrite, isSparse := planSparseRewrite(runs); isSparse && (!isNeeded || rewrite.outputBytes < plan.outputBytes) {
		return rewrite, true
	}
	return plan, isNeeded
}

// getJitter returns a number in [0, 1).
func getJitter(partitionID id.Partition, seed uint64) float64 {
	return float64((uint64(partitionID)+seed)*0x9e3779b97f4a7c15>>11) / (1 << 53)
}

// listBaseSlices divides all keys at the boundaries of the base run's files, into ranges of at least minBytes.
func listBaseSlices(runs []sortedRun, minBytes int64) []keys.Range {
	full := keys.MakeFullRange()
	ranges := []keys.Range{full}
	base := &runs[len(runs)-1]
	if base.sequence != baseSequence {
		return ranges
	}
	var sliceBytes int64
	for index, member := range base.segments {
		if sliceBytes >= minBytes && member.extent.file != base.segments[index-1].extent.file {
			ranges[len(ranges)-1].End = member.Start
			ranges = append(ranges, keys.Range{Start: member.Start, End: full.End})
			sliceBytes = 0
		}
		sliceBytes += member.sizeBytes
	}
	return ranges
}

// mergeDebt holds the sizes in one key range. deletedBytes estimates the rows that the small runs delete.
type mergeDebt struct {
	baseBytes, smallBytes, deletedBytes int64
	expiry                              expiryDebt
	extraReadCount                      float64
}

func measureBaseMerge(input *version, keyRange keys.Range) (plan mergePlan, debt mergeDebt) {
	runs := input.runs
	var putCount, deleteCount, largeBytes float64
	for index := range runs {
		segments := runs[index].findSegments(keyRange)
		for segmentIndex, clipped := range segments {
			if segmentIndex == 0 || segmentIndex == len(segments)-1 {
				clipped, _ = clipped.clipTo(keyRange)
			}
			debt.expiry.addSegment(clipped, input.horizon)
			source := clipped.extent
			fraction := float64(clipped.sizeBytes) / float64(source.GetSize())
			debt.extraReadCount += fraction * float64(source.extraReadCount.Load())
			putCount += fraction * float64(source.index.RowCount-source.index.DeleteCount)
			if source.index.DeleteCount > 0 {
				fraction *= estimateBlockShare(&runs[len(runs)-1], clipped)
				deleteCount += fraction * float64(source.index.DeleteCount)
				largeBytes += fraction * float64(source.index.DeletedBytes)
			}
			if runs[index].sequence == baseSequence {
				debt.baseBytes += clipped.sizeBytes
			} else {
				debt.smallBytes += clipped.sizeBytes
			}
		}
	}
	inputBytes := debt.baseBytes + debt.smallBytes
	debt.deletedBytes = int64(min(max(float64(inputBytes)*deleteCount/(putCount+1), largeBytes), float64(inputBytes)))
	return mergePlan{
		lowSequence: baseSequence, highSequence: runs[0].sequence, keyRange: keyRange,
		inputBytes: inputBytes, outputBytes: max(inputBytes-debt.deletedBytes-int64(debt.expiry.expiredBytes), 0),
	}, debt
}

// estimateBlockShare returns the part of the rows in the blocks of clipped that are inside it. A block of deletes can span
// gigabytes of the oldest run, and would otherwise cause a rewrite of them all.
func estimateBlockShare(oldest *sortedRun, clipped segment) float64 {
	index := clipped.extent.index
	first, end := index.FindBlocks(clipped.Range)
	span := keys.Range{Start: index.GetBlockRange(first).Start, End: index.GetBlockRange(end - 1).End}
	return float64(max(len(oldest.findSegments(clipped.Range)), 1)) / float64(max(len(oldest.findSegments(span)), 1))
}

// planTierMerge takes small runs, newest first.
func planTierMerge(runs []sortedRun) (plan mergePlan, isNeeded bool) {
	for first := 0; first+tierWidth <= len(runs); first++ {
		end, sizeBytes := first+1, runs[first].sizeBytes
		// The second run has a wider tolerance, because the sizes of two flushes differ.
		for limit := 2 * sizeBytes; end < len(runs) && end-first < maxMergeWidth && runs[end].sizeBytes <= limit; limit = sizeBytes {
			sizeBytes += runs[end].sizeBytes
			end++
		}
		if end-first >= tierWidth {
			return planWholeRuns(runs[first:end], sizeBytes), true
		}
	}
	return plan, false
}

// planReadMerge takes small runs, newest first. It selects as many of the newest as their extra reads justify.
func planReadMerge(runs []sortedRun, maxInputBytes, smallBytesPerRead int64) (plan mergePlan, isNeeded bool) {
	var sizeBytes, extraReadCount int64
	for index := range min(len(runs), maxMergeWidth) {
		sizeBytes += runs[index].sizeBytes
		for _, member := range runs[index].segments {
			extraReadCount += member.extent.extraReadCount.Load() * member.sizeBytes / member.extent.GetSize()
		}
		if index > 0 && sizeBytes <= min(extraReadCount*smallBytesPerRead, maxInputBytes) {
			plan, isNeeded = planWholeRuns(runs[:index+1], sizeBytes), true
		}
	}
	return plan, isNeeded
}

// planWholeRuns takes consecutive small runs with sizeBytes in all.
func planWholeRuns(runs []sortedRun, sizeBytes int64) mergePlan {
	return mergePlan{
		lowSequence: runs[len(runs)-1].sequence, highSequence: runs[0].sequence, keyRange: keys.MakeFullRange(),
		inputBytes: sizeBytes, outputBytes: sizeBytes,
	}
}

// planSparseRewrite moves the first consecutive segments of one run that lie in a sparse file.
func planSparseRewrite(runs []sortedRun) (plan mergePlan, isNeeded bool) {
	for _, stored := range runs {
		var file *dataFile
		for _, member := range stored.segments {
			if file == nil && member.extent.file.isSparse {
				file = member.extent.file
				plan = mergePlan{lowSequence: stored.sequence, highSequence: stored.sequence, keyRange: member.Range}
			}
			if file != nil && file != member.extent.file {
				break
			}
			if file != nil {
				plan.keyRange.End = member.End
				plan.inputBytes += member.sizeBytes
			}
		}
		if file != nil {
			// Segments that share a block each count it.
			plan.inputBytes = min(plan.inputBytes, file.usedBytes)
			plan.outputBytes = plan.inputBytes
			return plan, true
		}
	}
	return plan, false
}
