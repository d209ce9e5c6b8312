package runengine

import (
	"bytes"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// encodeSegments lists the segments of encoded, and refers to those that listed has too by their positions. The size of a
// record therefore follows the change, not the partition.
func encodeSegments(encoded, listed *version) (result []*wire.ManifestSegment) {
	// keptEnd is the position in listed after the last kept segment, and runStart that of the first of listedRuns.
	keptEnd, runStart, listedRuns := 0, 0, listed.runs
	for _, stored := range encoded.runs {
		for ; len(listedRuns) > 0 && listedRuns[0].sequence > stored.sequence; listedRuns = listedRuns[1:] {
			runStart += len(listedRuns[0].segments)
		}
		var candidates []segment
		if len(listedRuns) > 0 && listedRuns[0].sequence == stored.sequence {
			candidates = listedRuns[0].segments
		}
		index := 0
		for _, member := range stored.segments {
			for index < len(candidates) && bytes.Compare(candidates[index].Start, member.Start) < 0 {
				index++
			}
			if index == len(candidates) || !candidates[index].isEqual(member) {
				result = append(result, encodeSegment(stored.sequence, member))
				continue
			}
			droppedCount := runStart + index - keptEnd
			if droppedCount > 0 || len(result) == 0 || result[len(result)-1].KeptCount == 0 {
				result = append(result, &wire.ManifestSegment{DroppedCount: uint32(droppedCount)})
			}
			result[len(result)-1].KeptCount++
			keptEnd = runStart + index + 1
		}
	}
	return result
}

func (s segment) isEqual(other segment) bool {
	return s.extent == other.extent && bytes.Equal(s.Start, other.Start) && bytes.Equal(s.End, other.End)
}

func encodeSegment(runSequence uint64, member segment) *wire.ManifestSegment {
	source := member.extent
	return &wire.ManifestSegment{
		RunSequence: runSequence, StartKey: member.Start, EndKey: member.End,
		FileNumber: source.file.number, Offset: uint64(source.offset),
		BlockBytes: source.BlockBytes, IndexBytes: source.IndexBytes, IndexChecksum: source.IndexChecksum,
	}
}

// manifestStates holds the last state of each partition in a sequence of records.
type manifestStates map[uint64]*wire.ManifestPartition

// applyRecord moves the kept segments from the earlier states into record. It returns false for what faulty memory has
// changed before the checksum was computed.
func (s manifestStates) applyRecord(record *wire.ManifestRecord) (isValid bool) {
	for _, stored := range record.Partitions {
		var earlier []*wire.ManifestSegment
		if state := s[stored.Partition]; state != nil {
			earlier, state.Segments = state.Segments, nil
		}
		if stored.Segments, isValid = expandSegments(stored.Segments, earlier); !isValid {
			return false
		}
		s[stored.Partition] = stored
	}
	return true
}

func expandSegments(encoded, earlier []*wire.ManifestSegment) (result []*wire.ManifestSegment, isValid bool) {
	previous := &wire.ManifestSegment{RunSequence: maxListedNumber}
	for index, listed := range encoded {
		added := encoded[index : index+1]
		if listed.KeptCount > 0 {
			end := uint64(listed.DroppedCount) + uint64(listed.KeptCount)
			if end > uint64(len(earlier)) {
				return nil, false
			}
			added, earlier = earlier[listed.DroppedCount:end], earlier[end:]
		}
		// The order among kept segments has been checked.
		if !isValidSuccessor(previous, added[0]) {
			return nil, false
		}
		result, previous = append(result, added...), added[len(added)-1]
	}
	return result, true
}

func isValidSuccessor(previous, listed *wire.ManifestSegment) bool {
	isInOrder := listed.RunSequence < previous.RunSequence ||
		listed.RunSequence == previous.RunSequence && bytes.Compare(previous.EndKey, listed.StartKey) <= 0
	return isInOrder && bytes.Compare(listed.StartKey, listed.EndKey) < 0 &&
		max(listed.FileNumber, listed.Offset) <= maxListedNumber
}
