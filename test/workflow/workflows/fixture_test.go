// Package workflows tests workflows on real processes. By default the tests are small and assert no time limit. With
//
//	go test ./test/workflow/workflows -full -parallel 1 -timeout 30m -v
//
// they run at full size and also assert their time and memory limits.
package workflows

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

var isFull = flag.Bool("full", false, "run at full size and assert the time and memory limits")

const (
	workerArgument = "workflow-test-worker"
	// waitTimeout bounds waits that have no limit of their own.
	waitTimeout = 2 * time.Minute
	concurrency = 512
)

func TestMain(m *testing.M) {
	if len(os.Args) == 5 && os.Args[1] == workerArgument {
		if err := runTestWorker(os.Args[2], os.Args[3], os.Args[4]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	harness.Main(m)
}

func selectSize[T any](small, full T) T {
	if *isFull {
		return full
	}
	return small
}

// fixture is a cluster whose workers are testWorker processes.
type fixture struct {
	*harness.Cluster
	t                  *testing.T
	client             *client.Client
	directory          string
	ledger, handlerLog logReader
}

// startFixture starts a cluster without workers. By default it has 3 nodes.
func startFixture(t *testing.T, options harness.Options) *fixture {
	t.Parallel()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, directory: t.TempDir()}
	f.ledger.path, f.handlerLog.path = filepath.Join(f.directory, ledgerFile), filepath.Join(f.directory, handlerLogFile)
	if options.NodeCount == 0 {
		options.Shape = devcluster.Shape{ManagerCount: 3, NodeCount: 3, RackCount: 3, PartitionCount: selectSize(6, 48)}
	}
	var endpoints string
	options.Configure = func(spec *devcluster.Spec) {
		if spec.Role == devcluster.RoleWorker {
			spec.Command = []string{executable, workerArgument, spec.Name, endpoints, f.directory}
		}
	}
	f.Cluster = harness.Start(t, options)
	endpoints = strings.Join(f.ListEndpoints(), ",")
	f.client = f.NewClient(client.WithDefaultTimeout(waitTimeout))
	return f
}

// addWorker starts a worker and waits until every node has it.
func (f *fixture) addWorker() *harness.Process {
	f.t.Helper()
	added := f.AddProcesses(devcluster.RoleWorker, 1)[0]
	f.waitForMetric("keelson_workflow_workers", float64(len(f.ListWorkers())*len(f.ListNodes())), f.ListNodes()...)
	return added
}

func sumMetric(name string, nodes ...*harness.Process) (total float64, _ error) {
	for _, node := range nodes {
		value, err := node.ReadMetric(name)
		if err != nil {
			return 0, err
		}
		total += value
	}
	return total, nil
}

func (f *fixture) readMetric(name string, nodes ...*harness.Process) float64 {
	f.t.Helper()
	total, err := sumMetric(name, nodes...)
	testutil.RequireNoError(f.t, err)
	return total
}

func (f *fixture) waitForMetric(name string, expected float64, nodes ...*harness.Process) {
	f.t.Helper()
	f.WaitUntil(waitTimeout, fmt.Sprintf("%s is %v", name, expected), func() error {
		if total, err := sumMetric(name, nodes...); err != nil || total != expected {
			return errors.Join(err, fmt.Errorf("it is %v", total))
		}
		return nil
	})
}

// reportDuration logs a measured duration. In a full run it must not exceed limit.
func (f *fixture) reportDuration(description string, actual, limit time.Duration) {
	f.t.Helper()
	f.t.Logf("%s: %v (limit %v)", description, actual.Round(time.Millisecond), limit)
	if *isFull && actual > limit {
		f.t.Errorf("%s is %v, expected at most %v", description, actual, limit)
	}
}

func (f *fixture) writeFile(name, content string) {
	f.t.Helper()
	testutil.RequireNoError(f.t, os.WriteFile(filepath.Join(f.directory, name), []byte(content), 0o600))
}

// makeIDs returns count workflow IDs. If primary is not nil, they are all in partitions of which it is the primary.
func (f *fixture) makeIDs(prefix string, count int, primary *harness.Process) []string {
	f.t.Helper()
	layout, err := f.client.GetLayout(f.t.Context())
	testutil.RequireNoError(f.t, err)
	if primary != nil && !slices.ContainsFunc(layout.Routes, func(route client.Route) bool { return route.Primary == primary.Name }) {
		f.t.Fatalf("%v is the primary of no partition", primary)
	}
	workflowIDs := make([]string, 0, count)
	for index := 0; len(workflowIDs) < count; index++ {
		workflowID := fmt.Sprint(prefix, "-", index)
		if primary == nil || layout.FindRoute(workflowID).Primary == primary.Name {
			workflowIDs = append(workflowIDs, workflowID)
		}
	}
	return workflowIDs
}

// runForEach calls action for each ID, on goroutineCount goroutines. A client gives up on an overloaded node after
// a second, so action is repeated after that error, and after no other. It must be idempotent.
func runForEach(ctx context.Context, workflowIDs []string, goroutineCount int, action func(ctx context.Context, index int, workflowID string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for first := range goroutineCount {
		group.Go(func() error {
			for index := first; index < len(workflowIDs); index += goroutineCount {
				err := action(ctx, index, workflowIDs[index])
				for start := time.Now(); isOverloaded(err) && time.Since(start) < waitTimeout; err = action(ctx, index, workflowIDs[index]) {
					time.Sleep(rand.N(time.Second))
				}
				if err != nil {
					return fmt.Errorf("workflow %q: %w", workflowIDs[index], err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func isOverloaded(err error) bool {
	return err != nil && strings.Contains(err.Error(), wire.Code_CODE_OVERLOADED.String())
}

// logReader follows a file of logLine values.
type logReader struct {
	path   string
	offset int64
	lines  []logLine
}

// readLines returns all complete lines.
func (r *logReader) readLines() ([]logLine, error) {
	file, err := os.Open(r.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for reader := bufio.NewReader(io.NewSectionReader(file, r.offset, 1<<40)); ; {
		data, err := reader.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return r.lines, nil
		}
		var line logLine
		if err := errors.Join(err, json.Unmarshal(data, &line)); err != nil {
			return nil, err
		}
		r.lines, r.offset = append(r.lines, line), r.offset+int64(len(data))
	}
}

// waitForLines waits until the handler log has a matching line for count workflows, and returns the first of each.
func (f *fixture) waitForLines(description string, count int, matches func(logLine) bool) map[string]logLine {
	f.t.Helper()
	found, visitedCount := map[string]logLine{}, 0
	f.WaitUntil(waitTimeout, description, func() error {
		lines, err := f.handlerLog.readLines()
		for ; visitedCount < len(lines); visitedCount++ {
			if line := lines[visitedCount]; found[line.ID].ID == "" && matches(line) {
				found[line.ID] = line
			}
		}
		if len(found) < count {
			return errors.Join(err, fmt.Errorf("found %d workflows, expected %d", len(found), count))
		}
		return err
	})
	return found
}

func findLatestTime(lines map[string]logLine) time.Time {
	var latest int64
	for _, line := range lines {
		latest = max(latest, line.Time)
	}
	return time.UnixMicro(latest)
}

// readHistories returns the committed state of each workflow, once it has no pending work.
func (f *fixture) readHistories(workflowType string, workflowIDs []string) []history {
	f.t.Helper()
	histories := make([]history, len(workflowIDs))
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	testutil.RequireNoError(f.t, runForEach(ctx, workflowIDs, concurrency, func(ctx context.Context, index int, workflowID string) error {
		for ; ; time.Sleep(20 * time.Millisecond) {
			description, err := f.client.DescribeWorkflow(ctx, &keelsonv1.DescribeRequest{Type: workflowType, Id: workflowID})
			if err != nil {
				return err
			}
			if description.UndeliveredEffectCount+description.TimerCount+description.InboxCount == 0 {
				return json.Unmarshal(description.State, &histories[index])
			}
		}
	}))
	return histories
}

// checkLedger requires that the ledger received exactly the committed nonces, in order and with one idempotency key
// each; that steps have no gap or repeat; and that activation numbers never fall. It returns the histories.
func (f *fixture) checkLedger(workflowType string, workflowIDs []string) []history {
	f.t.Helper()
	histories := f.readHistories(workflowType, workflowIDs)
	deliveries, err := f.ledger.readLines()
	testutil.RequireNoError(f.t, err)
	received, noncesByKey := map[string][]uint64{}, map[string]uint64{}
	for _, delivery := range deliveries {
		if nonce, isRepeat := noncesByKey[delivery.Key]; !isRepeat {
			noncesByKey[delivery.Key], received[delivery.ID] = delivery.Nonce, append(received[delivery.ID], delivery.Nonce)
		} else if nonce != delivery.Nonce {
			f.t.Fatalf("idempotency key %s has the nonces %d and %d", delivery.Key, nonce, delivery.Nonce)
		}
	}
	committed := map[uint64]bool{}
	for index, workflowID := range workflowIDs {
		var nonces []uint64
		for position, step := range histories[index].Steps {
			if step.Number != uint64(position+1) || position > 0 && step.Activation < histories[index].Steps[position-1].Activation {
				f.t.Fatalf("workflow %q has a gap, a repeat or a falling activation number: %+v", workflowID, histories[index])
			}
			nonces, committed[step.Nonce] = append(nonces, step.Nonce), true
		}
		if !slices.Equal(received[workflowID], nonces) {
			f.t.Fatalf("the ledger received %v for workflow %q, whose committed nonces are %v", received[workflowID], workflowID, nonces)
		}
	}
	lines, err := f.handlerLog.readLines()
	testutil.RequireNoError(f.t, err)
	drawnCount := 0
	for _, line := range lines {
		if line.Event == eventStep {
			drawnCount++
		} else if line.Event == eventCommitted && !committed[line.Nonce] {
			f.t.Fatalf("the acknowledged step %+v is not in the state", line)
		}
	}
	if len(noncesByKey) != len(committed) {
		f.t.Fatalf("the ledger has %d idempotency keys for %d committed nonces", len(noncesByKey), len(committed))
	}
	f.t.Logf("%d nonces drawn, %d committed, %d deliveries with %d idempotency keys", drawnCount, len(committed), len(deliveries), len(noncesByKey))
	return histories
}

// startResidents creates resident workflows and waits until they all run.
func (f *fixture) startResidents(workflowIDs []string) map[string]logLine {
	f.t.Helper()
	testutil.RequireNoError(f.t, runForEach(f.t.Context(), workflowIDs, concurrency, func(ctx context.Context, _ int, workflowID string) error {
		_, err := makeBillMethod(residentType).Call(ctx, f.client, workflowID, billInput{}, workflow.WithRequestID("start"))
		return err
	}))
	return f.waitForLines("all residents run", len(workflowIDs), func(line logLine) bool { return line.Event == eventRunStarted })
}

// stopBilling waits until no resident has a step in progress or starts another.
func (f *fixture) stopBilling() {
	f.t.Helper()
	f.writeFile(billingFile, "")
	for previous := -1; previous != len(f.handlerLog.lines); {
		previous = len(f.handlerLog.lines)
		time.Sleep(time.Second)
		f.waitForMetric("keelson_workflow_queued_calls", 0, f.ListNodes()...)
		_, err := f.handlerLog.readLines()
		testutil.RequireNoError(f.t, err)
	}
}
