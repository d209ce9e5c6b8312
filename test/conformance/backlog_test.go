package conformance

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/workflow"
)

var compute = workflow.NewMethod[int, struct{}]("conformance_backlog", "compute")

func newBacklogType() *workflow.Type[struct{}] {
	backlog := workflow.NewType[struct{}]("conformance_backlog")
	workflow.Handle(backlog, compute, func(step *workflow.Step[struct{}], durationMs int) (struct{}, error) {
		_, err := step.GetItem("count")
		for startTime := time.Now(); time.Since(startTime) < time.Duration(durationMs)*time.Millisecond; {
			continue
		}
		step.IncrementItem("count", 1)
		return struct{}{}, err
	})
	return backlog
}

func TestGoBacklog(t *testing.T) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	runBacklog(t, []string{executable, goWorkerArgument, "native"})
}

// runBacklog checks that a worker with one core keeps its streams behind a backlog. It calls t.Parallel.
//
// A busy machine can pause any process for a ping timeout, which must close its streams. A worker that starts all tasks at
// once closes them in every round, so one round without a closed stream passes.
func runBacklog(t *testing.T, command []string) {
	const maxRoundCount = 3
	t.Parallel()
	s := startSuite(t, nil, [][]string{slices.Concat([]string{"env", "GOMAXPROCS=1"}, command)})
	var closedCounts []int
	for round := range maxRoundCount {
		if closedCounts = append(closedCounts, s.runBacklogRound(round)); closedCounts[round] == 0 {
			return
		}
	}
	t.Fatalf("the numbers of closed streams are %v, expected 0", closedCounts)
}

// runBacklogRound returns at the first closed stream, or when all messages have committed.
func (s suite) runBacklogRound(round int) (closedCount int) {
	const messageCount, handlerMs = 300, 20
	worker := s.cluster.ListWorkers()[0]
	s.cluster.Kill(worker)
	s.waitForWorkers(0)
	var group errgroup.Group
	group.SetLimit(16)
	makeID := func(index int) string { return fmt.Sprintf("backlog-%d-%d", round, index) }
	for index := range messageCount {
		group.Go(func() error { return compute.Send(s.Context(), s.client, makeID(index), handlerMs) })
	}
	if err := group.Wait(); err != nil {
		s.Fatal(err)
	}
	countClosedStreams := func() (count int) {
		for _, node := range s.cluster.ListNodes() {
			count += bytes.Count(node.ReadLog(), []byte("worker disconnected"))
		}
		return count
	}
	initialCount := countClosedStreams()
	s.cluster.StartProcesses(worker)
	for index := 0; index < messageCount && closedCount == 0; index++ {
		s.waitUntil("the message of "+makeID(index)+" has committed", func() error {
			item, err := s.client.Get(s.Context(), makeID(index), "count")
			if closedCount = countClosedStreams() - initialCount; closedCount > 0 || err == nil && item.Version != 0 {
				return nil
			}
			return fmt.Errorf("the item is %v, and the error %w", item, err)
		})
	}
	return closedCount
}
