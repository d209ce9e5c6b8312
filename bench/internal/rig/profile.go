package rig

import (
	"fmt"
	"os"
	"slices"

	"github.com/google/pprof/profile"
)

// MeasureProfileShare returns the fraction of the CPU profile at path whose stacks have a function that isSelected accepts.
func MeasureProfileShare(path string, isSelected func(functionName string) bool) (float64, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	parsed, err := profile.ParseData(content)
	if err != nil {
		return 0, fmt.Errorf("parse %s: %w", path, err)
	}
	hasSelectedFunction := func(location *profile.Location) bool {
		return slices.ContainsFunc(location.Line, func(line profile.Line) bool { return isSelected(line.Function.Name) })
	}
	var selectedCount, totalCount int64
	for _, sample := range parsed.Sample {
		if totalCount += sample.Value[0]; slices.ContainsFunc(sample.Location, hasSelectedFunction) {
			selectedCount += sample.Value[0]
		}
	}
	return float64(selectedCount) / float64(totalCount), nil
}
