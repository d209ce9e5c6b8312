package admin

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// minOutageDuration keeps an ordinary failover from becoming a critical problem.
const minOutageDuration = 2 * time.Second

// TrackOutage follows each tick.
func (re *Reporter) TrackOutage() {
	if !slices.ContainsFunc(re.tables.All, func(t *view.Table) bool { return t.UnavailableCount > t.VoterlessCount }) {
		re.availableTime = re.term.Now
	}
}

// addOutageProblems reports the partitions whose calls fail. Those without voters have the problems of their creation or of
// the manager's rebuild.
func (re *Reporter) addOutageProblems(problems *problem.List, status *keelsonv1.GetStatusResponse) {
	addProblem := func(symptom string, getCount func(*view.Table) int) {
		if total, tableNames := re.sumOverTables(getCount); total > 0 {
			problems.Addf(problem.Unavailable, "%d of %d partitions %s. Tables with such partitions: %s.",
				total, status.PartitionCount, symptom, formatSample(tableNames))
		}
	}
	if re.term.Now >= max(re.availableTime, re.term.LoadTime)+minOutageDuration {
		addProblem("have no primary, and refuse all calls", func(t *view.Table) int { return t.UnavailableCount - t.VoterlessCount })
	}
	addProblem("refuse writes, because too few of their voters have space", func(t *view.Table) int { return t.ReadOnlyCount })
}

// sumOverTables returns the sum of getCount, and the names of the tables that add to it.
func (re *Reporter) sumOverTables(getCount func(*view.Table) int) (total int, tableNames []string) {
	for _, t := range re.tables.All {
		if count := getCount(t); count > 0 {
			tableNames = append(tableNames, t.Info.Name)
			total += count
		}
	}
	return total, tableNames
}
