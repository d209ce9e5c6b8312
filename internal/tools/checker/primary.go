package checker

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

// checkPrimaries checks that each configuration number has one primary, one member list and one start of service.
func checkPrimaries(report *Report, primaries []Primary) {
	type configuration struct {
		partition id.Partition
		number    id.ConfigurationNumber
	}
	merged := map[configuration]Primary{}
	for _, observed := range primaries {
		key := configuration{observed.Partition, observed.Number}
		known, exists := merged[key]
		if !exists {
			merged[key] = observed
			continue
		}
		name := observed.Partition.String()
		switch {
		case known.Node != observed.Node:
			report.addViolations(newViolation(PropertyOnePrimary, name, "number %v has the primaries %x and %x",
				observed.Number, known.Node, observed.Node))
		case len(known.Voters) > 0 && len(observed.Voters) > 0 && !slices.Equal(known.Voters, observed.Voters):
			report.addViolations(newViolation(PropertyOnePrimary, name, "number %v has the voters %q and %q",
				observed.Number, known.Voters, observed.Voters))
		case known.Started && observed.Started:
			report.addViolations(newViolation(PropertyOnePrimary, name, "node %x started twice under number %v",
				observed.Node, observed.Number))
		}
		known.Started = known.Started || observed.Started
		if len(known.Voters) == 0 {
			known.Voters = observed.Voters
		}
		merged[key] = known
	}
	report.NumberCount = len(merged)
}
