package traffic

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A split is useless if one half has less than 1/minHalfDivisor of the bytes.
	minHalfDivisor = 10
	// These bound the size of a heartbeat. The first applies to the candidates with and to those without an obstacle.
	maxSizeCandidateCount, maxLoadCandidateCount = 8, 32
)

// SplitInput describes a serving primary.
type SplitInput struct {
	Partition id.Partition
	Number    id.ConfigurationNumber
	// The thresholds are those of the table's settings.
	MaxBytes               uint64
	MaxOperationsPerSecond uint32
	// SizeBytes excludes the partition's own records.
	SizeBytes uint64
	// MeasureHalves returns the part of SizeBytes of each child.
	MeasureHalves func() (lowerBytes, upperBytes uint64)
}

// partitionLoad counts the samples of the current window.
type partitionLoad struct {
	sampleCount int
	// leader is the only key that can have a majority of them, by the vote of Boyer and Moore.
	leader    []byte
	leadCount int
	// suspect is the leader of the previous window. Its samples are counted exactly.
	suspect      []byte
	suspectCount int
}

// SplitMeter finds the primaries of a node that exceed their tables' thresholds for splits. Its zero value is ready.
type SplitMeter struct {
	loads       map[id.Partition]*partitionLoad
	windowStart time.Duration
	candidates  []*wire.SplitCandidate
}

// IsServed reports whether a request with this result counts as load. A split does not relieve a partition of refusals.
func IsServed(code wire.Code) bool {
	return code == wire.Code_CODE_OK || code == wire.Code_CODE_FAILED_PRECONDITION || code == wire.Code_CODE_NOT_FOUND ||
		code == wire.Code_CODE_ALREADY_EXISTS || code == wire.Code_CODE_HANDLER_FAILED
}

// AddSample takes one of the requests that a primary has served. It does not retain partitionKey.
func (m *SplitMeter) AddSample(partition id.Partition, partitionKey string) {
	load := m.loads[partition]
	if load == nil {
		return
	}
	load.sampleCount++
	if partitionKey == string(load.suspect) {
		load.suspectCount++
	}
	if load.leadCount == 0 {
		load.leader = append(load.leader[:0], partitionKey...)
	}
	if partitionKey == string(load.leader) {
		load.leadCount++
	} else {
		load.leadCount--
	}
}

// EndWindow evaluates the node's primaries. Each sample stands for sampleInterval requests.
func (m *SplitMeter) EndWindow(now time.Duration, sampleInterval int, primaries []SplitInput) {
	slices.SortFunc(primaries, func(a, b SplitInput) int { return cmp.Compare(a.Partition, b.Partition) })
	var helpful, useless []*wire.SplitCandidate
	for _, primary := range primaries {
		switch candidate := evaluateSize(primary); {
		case candidate == nil:
		case candidate.Obstacle == "":
			helpful = append(helpful, candidate)
		default:
			useless = append(useless, candidate)
		}
	}
	busy := m.evaluateLoads(now, sampleInterval, primaries)
	m.candidates = slices.Concat(helpful[:min(len(helpful), maxSizeCandidateCount)], busy[:min(len(busy), maxLoadCandidateCount)],
		useless[:min(len(useless), maxSizeCandidateCount)])
}

func (m *SplitMeter) evaluateLoads(now time.Duration, sampleInterval int, primaries []SplitInput) (candidates []*wire.SplitCandidate) {
	elapsed := max(now-m.windowStart, 1)
	loads := make(map[id.Partition]*partitionLoad, len(m.loads))
	for _, primary := range primaries {
		if primary.MaxOperationsPerSecond == 0 {
			continue
		}
		load := m.loads[primary.Partition]
		if load == nil {
			load = &partitionLoad{}
		}
		loads[primary.Partition] = load
		if rate := float64(load.sampleCount*sampleInterval) / elapsed.Seconds(); rate >= float64(primary.MaxOperationsPerSecond) {
			candidate := makeCandidate(primary, fmt.Sprintf("it serves %.0f operations a second", rate))
			candidate.IsLoad = true
			// The lead is a lower bound of the leader's samples, which covers a key that has just become busy.
			if 2*load.leadCount > load.sampleCount {
				candidate.Obstacle = describeBusyKey(load.leader)
			} else if 2*load.suspectCount > load.sampleCount {
				candidate.Obstacle = describeBusyKey(load.suspect)
			}
			candidates = append(candidates, candidate)
		}
		load.suspect, load.leader = load.leader, load.suspect
		load.sampleCount, load.leadCount, load.suspectCount = 0, 0, 0
	}
	m.loads, m.windowStart = loads, now
	return candidates
}

func describeBusyKey(partitionKey []byte) string {
	return fmt.Sprintf("the partition key %.64q has more than half of them", partitionKey)
}

func makeCandidate(primary SplitInput, cause string) *wire.SplitCandidate {
	return &wire.SplitCandidate{Partition: uint64(primary.Partition), Number: uint64(primary.Number), Cause: cause}
}

// evaluateSize returns nil for a partition below its threshold. Uniform hashes make all partitions of a table grow alike,
// so each has a threshold of its own, from 75% to 125% of the setting.
func evaluateSize(primary SplitInput) *wire.SplitCandidate {
	share := 0.75 + 0.5*float64(layout.HashKey(primary.Partition.String()))/(1<<64)
	if primary.MaxBytes == 0 || float64(primary.SizeBytes) < share*float64(primary.MaxBytes) {
		return nil
	}
	candidate := makeCandidate(primary, fmt.Sprintf("it holds %d MiB", (primary.SizeBytes+1<<19)>>20))
	if lowerBytes, upperBytes := primary.MeasureHalves(); min(lowerBytes, upperBytes) <= (lowerBytes+upperBytes)/minHalfDivisor {
		candidate.Obstacle = "one half of its hashes has more than 90% of the bytes, as with one very large partition key"
	}
	return candidate
}

// ListCandidates returns the immutable result of the last window.
func (m *SplitMeter) ListCandidates() []*wire.SplitCandidate {
	return m.candidates
}
