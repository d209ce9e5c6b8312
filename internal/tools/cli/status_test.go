package cli

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestStatusWaitEndsWithoutTablesOnlyIfNoneIsExpected(t *testing.T) {
	statuses := []*keelsonv1.GetStatusResponse{
		{InitRequired: true, Problems: problem.List{problem.ManagerState.MakeProblem("empty members")}},
		{Generation: "1", Problems: problem.List{problem.NodesNeeded.MakeProblem("no default table yet")}},
		{Generation: "1", PartitionCount: 1, PartitionsWithoutPrimary: 1},
		{Generation: "1", ClusterId: "settled", Problems: problem.List{problem.Upgrade.MakeProblem("not finalized")}},
	}
	var callCount atomic.Int64
	cluster := fakecluster.Start(t, func(int, *wire.Request) *wire.Response {
		index := int(callCount.Add(1)) - 1
		body, err := statuses[min(index, len(statuses)-1)].MarshalVT()
		if err != nil || index > len(statuses) {
			return &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT, Message: "the wait has continued after the last status"}
		}
		return &wire.Response{Body: body}
	})
	exitCode, stdout, stderr := runCommand(t, "status", "--wait", "--endpoints", strings.Join(cluster.ListEndpoints(), ","))
	if exitCode != 0 || !strings.Contains(stdout, "settled") || int(callCount.Load()) != len(statuses)+1 {
		t.Fatalf("exit code %d after %d calls, stdout %q, stderr %q; expected 0 after %d",
			exitCode, callCount.Load(), stdout, stderr, len(statuses)+1)
	}
}

func TestStatusNamesRunbookOnlyWhileNodeIsDown(t *testing.T) {
	for _, downCount := range []uint32{0, 1} {
		status := &keelsonv1.GetStatusResponse{Generation: "1", NodeCount: 3, NodesDown: downCount}
		output := fmt.Sprint(formatStatus(status, &keelsonv1.ListOperationsResponse{}))
		if strings.Contains(output, "runbooks.md#a-node-is-down") != (downCount > 0) {
			t.Errorf("with %d nodes down, the status is %s", downCount, output)
		}
	}
}

func TestStatusShowsTimeToFullRedundancyOnlyIfKnown(t *testing.T) {
	for _, seconds := range []float64{0, 90} {
		status := &keelsonv1.GetStatusResponse{Generation: "1", PartitionsUnderReplicated: 1, RedundancySecondsLeft: seconds}
		text := fmt.Sprint(formatStatus(status, &keelsonv1.ListOperationsResponse{}))
		if strings.Contains(text, "1 under-replicated; full redundancy in "+formatSeconds(seconds)) != (seconds > 0) {
			t.Errorf("with an estimate of %v s, the status is %q", seconds, text)
		}
	}
}

func TestStatusTellsCriticalProblemsFromWarnings(t *testing.T) {
	problems := problem.List{problem.Unavailable.MakeProblem("outage"), problem.Backup.MakeProblem("late")}
	text := fmt.Sprint(formatStatus(problems.AppendTo(&keelsonv1.GetStatusResponse{}), nil))
	if !strings.Contains(text, "Critical outage") || !strings.Contains(text, "Warning late") {
		t.Errorf("the status is %q, expected one critical problem and one warning", text)
	}
	if text = fmt.Sprint(formatCriticalProblems(&keelsonv1.GetStatusResponse{Problems: problems})); !strings.Contains(text, "outage") || strings.Contains(text, "late") {
		t.Errorf("top shows %q, expected only the critical problem", text)
	}
}
