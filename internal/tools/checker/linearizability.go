package checker

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/zeebo/xxh3"
)

// buildModelHistory converts the operations on one key for Porcupine, and ends each write at its bound in versions.
// If a write starts after its bound, it returns that write instead.
func buildModelHistory(operations []*Operation, versions versionIndex) ([]porcupine.Operation, *modelInput) {
	operations = slices.DeleteFunc(slices.Clone(operations), func(operation *Operation) bool {
		return operation.Outcome == OutcomeNotApplied || (operation.Kind != KindWrite && operation.Outcome != OutcomeOK)
	})
	facts := collectEvidence(operations)
	history := []porcupine.Operation{{Input: &modelInput{}, Call: int64(endOfHistory), Return: int64(endOfHistory)}}
	clientIndexes := map[int]int{}
	var rankedWrites []*modelInput
	for _, operation := range operations {
		input := &modelInput{Operation: operation}
		start := operation.Start
		end := operation.End
		isRelevant := true
		if operation.Outcome == OutcomeUnknown {
			start, end, input.version, isRelevant = facts.resolveWrite(operation)
		} else if operation.Outcome == OutcomeOK && len(operation.Mutations) > 0 {
			input.version = operation.Version
		}
		if !isRelevant {
			continue
		}
		if input.version != 0 {
			rankedWrites = append(rankedWrites, input)
			if bound, exists := versions.findBound(operation, input.version); exists {
				end = min(end, bound)
			}
			if end < start {
				return nil, input
			}
		}
		if _, exists := clientIndexes[operation.Client]; !exists {
			clientIndexes[operation.Client] = len(clientIndexes)
		}
		history = append(history, porcupine.Operation{
			ClientId: clientIndexes[operation.Client], Input: input, Call: int64(start), Return: int64(end),
		})
	}
	slices.SortStableFunc(rankedWrites, func(a, b *modelInput) int { return cmp.Compare(a.version, b.version) })
	for rank, write := range rankedWrites {
		write.rank = rank
	}
	return history, nil
}

func checkLinearizability(key string, operations []*Operation, versions versionIndex, timeout time.Duration) *Violation {
	history, lateWrite := buildModelHistory(operations, versions)
	if lateWrite == nil {
		result := searchLinearization(history, timeout)
		if result == porcupine.Ok {
			return nil
		}
		if result == porcupine.Unknown {
			return newViolation(PropertyTimeout, key, "no result for %d operations after %v", len(operations), timeout)
		}
	}
	history, _ = buildModelHistory(operations, nil)
	switch {
	case porcupine.CheckOperationsTimeout(keyModel, history, timeout) != porcupine.Ok:
		return newViolation(PropertyLinearizability, key, "%d operations have no linearization", len(operations))
	case lateWrite != nil:
		return newViolation(PropertyPartitionOrder, key,
			"%s started at %v, after a client had received version %d or higher from partition %v",
			describeOperation(lateWrite.Operation), lateWrite.Start, lateWrite.version, lateWrite.Partition)
	default:
		return newViolation(PropertyPartitionOrder, key,
			"an operation missed a write although a higher version of the partition had been returned before its start")
	}
}

// explainViolation adds the first operation that cannot be linearized, and a picture, to violation.
func explainViolation(violation *Violation, operations []*Operation, versions versionIndex, options Options) {
	if violation.Property == PropertyTimeout {
		return
	}
	if violation.Property == PropertyLinearizability {
		versions = nil
	}
	history, lateWrite := buildModelHistory(operations, versions)
	if lateWrite != nil {
		return
	}
	_, info := porcupine.CheckOperationsVerbose(keyModel, history, options.KeyTimeout)
	if blocked := findBlockedOperation(history, info); blocked != nil {
		violation.Message += fmt.Sprintf("; the first to fail is %s in [%v, %v]",
			describeOperation(blocked), blocked.Start, blocked.End)
	}
	if options.PictureDirectory == "" {
		return
	}
	path := filepath.Join(options.PictureDirectory, fmt.Sprintf("violation-%016x.html", xxh3.HashString(violation.Key)))
	err := os.MkdirAll(options.PictureDirectory, 0o750)
	if err == nil {
		err = porcupine.VisualizePath(keyModel, info, path)
	}
	if err != nil {
		violation.Message += fmt.Sprintf("; writing the picture failed: %v", err)
		return
	}
	violation.Picture = path
}

// findBlockedOperation returns the operation with the earliest end outside the longest partial linearization.
func findBlockedOperation(history []porcupine.Operation, info porcupine.LinearizationInfo) *Operation {
	isLinearized := make([]bool, len(history))
	if partials := info.PartialLinearizations()[0]; len(partials) > 0 {
		longest := slices.MaxFunc(partials, func(a, b []int) int {
			return cmp.Or(cmp.Compare(len(a), len(b)), slices.Compare(a, b))
		})
		for _, index := range longest {
			isLinearized[index] = true
		}
	}
	blocked := history[0]
	for index, operation := range history {
		if !isLinearized[index] && operation.Return < blocked.Return {
			blocked = operation
		}
	}
	return blocked.Input.(*modelInput).Operation
}
