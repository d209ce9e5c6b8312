// Package promises records what clients and workers send and receive while processes fail, and checks the record
// against the documented promises. It shares no recorder or checker with "keelson verify". A long run:
//
//	go test ./test/promises -v -timeout 0 -promises.duration 10m -promises.seed 0
package promises

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/injector"
)

var (
	duration  = flag.Duration("promises.duration", 0, "minimum time for rounds of all scenarios; 0 runs the basic scenarios once")
	seed      = flag.Uint64("promises.seed", 1, "seed of the faults and the operations, or 0 for a new one")
	meanPause = flag.Duration("promises.pause", 30*time.Millisecond, "mean pause of a client between two operations")
)

const (
	workerArgument        = "promises-worker"
	resizedTable          = "resized"
	minorityClientName    = "native-minority"
	partitionCount        = 4
	resizedPartitionCount = 2
	goroutinesPerKey      = 4
	scenariosPerRound     = 8
	// drainTimeout bounds the wait for timers, messages and effects. It exceeds the longest backoff of a message.
	drainTimeout = 90 * time.Second
)

func TestMain(m *testing.M) {
	if len(os.Args) == 5 && os.Args[1] == workerArgument {
		if err := runWorker(os.Args[2], os.Args[3], os.Args[4]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	harness.Main(m)
}

// fixture is a cluster whose workers run runWorker.
type fixture struct {
	*harness.Cluster
	t      *testing.T
	client *client.Client
	// sdk is nil if all clients and workers use Go.
	sdk *sdkProgram
	// faults is set by runRounds.
	faults    *injector.Injector
	eventPath string
	load      *load
	// bulkTransports, if there are any, add a saturating load on bulkKeyCount more keys.
	bulkTransports []transport
	// combined is nil in TestPromisesHoldUnderFaults and on busy nodes.
	combined *combinedRun
	// backupURL is the repository of the present round.
	backupURL string
	// hasCutPower is set when interruptRecovery reboots machines.
	hasCutPower bool
	// fastRebootViolations has those of promiseFastReboot, which only the fastRebootScenarios can cause.
	fastRebootViolations []string
	// splitsUnderFaults adds splits to each round. feedOffset is the length of the feed events that have been read.
	splitsUnderFaults bool
	feedOffset        int64
}

func startFixture(t *testing.T, options harness.Options, workerCount int) *fixture {
	return startFixtureWithSDK(t, options, workerCount, nil)
}

func startFixtureWithSDK(t *testing.T, options harness.Options, workerCount int, sdk *sdkProgram) *fixture {
	f := &fixture{t: t, sdk: sdk}
	executable, err := os.Executable()
	f.requireNoError(err)
	var endpoints string
	configure := options.Configure
	options.Configure = func(spec *devcluster.Spec) {
		if configure != nil {
			configure(spec)
		}
		if spec.Role == devcluster.RoleWorker && sdk != nil {
			spec.Command = append(slices.Clone(sdk.command), "worker", endpoints, spec.Name, f.eventPath)
		} else if spec.Role == devcluster.RoleWorker {
			spec.Command = []string{executable, workerArgument, spec.Name, endpoints, f.eventPath}
		}
	}
	f.Cluster = harness.Start(t, options)
	endpoints, f.eventPath, f.client = strings.Join(f.ListEndpoints(), ","), filepath.Join(f.Directory, "worker-events.jsonl"), f.NewClient()
	if sdk != nil {
		endpoints = f.formatHTTPEndpoints()
	}
	f.AddProcesses(devcluster.RoleWorker, workerCount)
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) newHTTPTransport(node *harness.Process) transport {
	const maxIdleConnections = 32
	return newHTTPTransport(node.Name, node.GetURL(), &http.Client{Transport: f.NewHTTPTransport(maxIdleConnections)})
}

// TestFixedSchedules runs its short subtests in sequence, so that on two cores they do not delay the start of the long test.
func TestFixedSchedules(t *testing.T) {
	t.Parallel()
	t.Run("ContractHoldsWithoutFaults", checkContractHoldsWithoutFaults)
	t.Run("RareCasesOfWorkflows", checkRareCasesOfWorkflows)
	t.Run("SecondaryDetectsRollbackOfPrimary", checkSecondaryDetectsRollbackOfPrimary)
	t.Run("SlowClockFiresNoTimerEarly", checkSlowClockFiresNoTimerEarly)
	t.Run("MessageOfDroppedTableMissesItsSuccessor", checkMessageOfDroppedTableMissesItsSuccessor)
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	runSeed := cmp.Or(*seed, rand.Uint64())
	t.Logf("seed %d", runSeed)
	f := startFixture(t, harness.Options{
		Shape: devcluster.Shape{RackCount: maxNodeCount, PartitionCount: partitionCount}, NetworkFaults: true, DiskFaults: true, Seed: runSeed,
		NodeFlags: []string{"--log-retention", "16MiB", "--memory", "512MiB"},
	}, 2)
	f.splitsUnderFaults = *duration > 0
	f.runRounds(basicScenarios, allScenarios, *duration)
}

// runRounds runs all firstScenarios, and then permutations of laterScenarios until minDuration has passed.
func (f *fixture) runRounds(firstScenarios, laterScenarios []scenario, minDuration time.Duration) {
	f.faults = injector.New(f.t, f.Cluster, resizedTable)
	replicaCount := min(4, len(f.ListNodes()))
	if f.combined != nil && f.combined.hasZones {
		replicaCount = 5 // One of three zones would hold half of 4 replicas.
	}
	harness.CreateTable(f.Cluster, &keelsonv1.CreateTableRequest{Name: resizedTable, PartitionCount: resizedPartitionCount, ReplicaCount: uint32(replicaCount)})
	f.createSubscriptions()
	transports := []transport{
		newNativeTransport("native-0", f.NewClient()), newNativeTransport("native-1", f.NewClient()),
		newNativeTransport(minorityClientName, f.NewClient(client.WithDialer(f.faults.ClientHost.Dial))),
	}
	if f.sdk != nil {
		transports = []transport{
			f.startSDKTransport("sdk-0", nil), f.startSDKTransport("sdk-1", nil),
			f.startSDKTransport(minorityClientName, f.faults.ClientHost.GetCommandPrefix()), transports[0],
		}
	}
	for _, node := range f.ListNodes() {
		transports = append(transports, f.newHTTPTransport(node))
	}
	var earlierKeys []*keyHistory
	pending := slices.Clone(firstScenarios)
	scenarioCount := scenariosPerRound
	if f.combined != nil {
		scenarioCount = f.combined.scenariosPerRound
	}
	for round, start := 0, time.Now(); round*scenarioCount < len(firstScenarios) || time.Since(start) < minDuration; round++ {
		for len(pending) < scenarioCount {
			for _, index := range f.Random.Perm(len(laterScenarios)) {
				pending = append(pending, laterScenarios[index])
			}
		}
		f.startLoad(fmt.Sprintf("r%d-", round), transports)
		for _, current := range pending[:scenarioCount] {
			f.waitUntilRecovered()
			f.Logf("scenario: %s", current.name)
			current.run(f)
		}
		pending = pending[scenarioCount:]
		f.waitUntilRecovered()
		f.finishRound()
		for _, key := range f.load.record.Keys {
			earlierKeys = append(earlierKeys, &keyHistory{Table: key.Table, Key: key.Key, FinalItems: key.FinalItems})
		}
	}
	for _, key := range earlierKeys {
		f.requireItemsRemain(key)
	}
}

// startLoad uses one partition key in each initial partition of both tables, an account in each one of the default
// table, and one resident workflow.
func (f *fixture) startLoad(prefix string, transports []transport) {
	started := newLoad(prefix, transports)
	if f.combined != nil {
		f.startLaggingFeed(started)
	}
	for _, template := range []keyHistory{{Table: "default"}, {Table: resizedTable}, {Table: "default", WorkflowType: accountType}} {
		var layout client.Layout
		f.WaitUntil(recoveryLimit, "table "+template.Table+" has a layout", func() (err error) {
			layout, err = f.client.SelectTable(template.Table).GetLayout(f.t.Context())
			return err
		})
		for suffix, index := 0, 0; index < int(layout.InitialPartitionCount); suffix++ {
			key := template
			if key.Key = fmt.Sprint(prefix, cmp.Or(key.WorkflowType, key.Table), "-", suffix); findInitialIndex(layout, key.Key) == index {
				started.record.Keys, index = append(started.record.Keys, &key), index+1
				if key.WorkflowType != "" {
					started.accountIDs = append(started.accountIDs, key.Key)
				}
			}
		}
	}
	if len(f.bulkTransports) > 0 {
		for index := range bulkKeyCount {
			started.record.Keys = append(started.record.Keys, &keyHistory{Table: "default", Key: fmt.Sprint(prefix, "bulk-", index), IsBulk: true})
		}
		started.startBulkClients(f.Random.Uint64(), f.bulkTransports)
	}
	if f.combined != nil {
		f.startCombinedLoad(started)
	}
	started.record.Keys = append(started.record.Keys, &keyHistory{Table: "default", Key: prefix + residentType, WorkflowType: residentType})
	if f.combined != nil && f.combined.lifecycle != noLifecycle {
		f.startLifecycleLoad(started)
	}
	started.startClients(f.Random.Uint64(), goroutinesPerKey, *meanPause)
	if f.splitsUnderFaults {
		f.startSplits(started)
	}
	f.t.Cleanup(started.stopClients)
	f.load = started
}

func (f *fixture) requireProgress() {
	f.t.Helper()
	if err := f.load.recordQuorum(); err != nil {
		// WaitUntil logs the state of the cluster before it fails the test.
		f.WaitUntil(0, "every key makes progress", func() error { return err })
	}
}

// waitUntilRecovered waits for progress and full redundancy, so that the next scenario may destroy a disk.
func (f *fixture) waitUntilRecovered() {
	f.t.Helper()
	f.requireProgress()
	f.faults.WaitUntilRecovered()
}

// finishRound stops the load, waits for pending workflow work, reads all items and checks the record.
func (f *fixture) finishRound() {
	const maxReportedCount = 5
	f.load.stopClients()
	f.load.repeatRequestIDs(f.Random)
	recorded := &f.load.record
	if f.combined != nil && f.combined.lifecycle != noLifecycle {
		f.finishBackups()
	}
	f.requireNoError(f.load.makeResidentStop()())
	f.WaitUntil(drainTimeout, "no workflow has pending work", f.readFinalState)
	if recorded.AutomaticSplits != nil {
		f.finishAutomaticSplits(recorded)
	}
	f.drainFeeds()
	f.readFinalIndexes(recorded)
	if f.combined != nil {
		f.readEveryVoter()
	}
	found, maxRecoveryTime := checkRecord(recorded)
	f.fastRebootViolations = append(f.fastRebootViolations, found[promiseFastReboot]...)
	delete(found, promiseFastReboot)
	for violated, descriptions := range found {
		f.t.Errorf("%d violations of %q:\n%s", len(descriptions), violated, strings.Join(descriptions[:min(len(descriptions), maxReportedCount)], "\n"))
	}
	counts := map[string]int{
		"worker events": len(recorded.WorkerEvents), "repeated charges": countRepeatedCharges(recorded), "tables": len(recorded.Tables),
		"deleted workflows": int(f.load.deletedWorkflowCount.Load()), "imports": int(f.load.importCount.Load()),
	}
	for _, key := range recorded.Keys {
		counts["history records"] += len(key.History)
		for _, step := range listSteps(key) {
			if counts["steps"]++; step.Command.Reply != nil {
				counts[step.Command.Reply.Status.String()]++
			}
		}
		for _, current := range key.Operations {
			counts["operations"]++
			for _, tried := range current.Attempts {
				if current.Request.ReadOnly {
					counts["read-only attempts"]++
				}
				counts[cmp.Or(tried.Result.Code, "ok")+map[bool]string{true: " (unknown)"}[tried.Result.IsUnknown]]++
			}
		}
	}
	countLifecycleEvents(recorded, counts, 1)
	countFeedEvents(recorded, counts)
	maps.DeleteFunc(counts, func(_ string, count int) bool { return count == 0 })
	f.Logf("round checked: longest recovery %v; %v", maxRecoveryTime.Round(time.Millisecond), counts)
	if f.CheckProcesses(); f.t.Failed() {
		f.requireNoError(os.WriteFile(filepath.Join(f.Directory, "record.json"), encodeJSON(recorded), 0o600))
		f.t.FailNow()
	}
}

// readFinalState reads the items and the worker events.
func (f *fixture) readFinalState() error {
	recorded := &f.load.record
	return f.readWhileIdle(recorded, func() (err error) {
		for _, key := range recorded.Keys {
			if key.FinalItems, err = f.scanItems(key); err != nil {
				return err
			}
		}
		recorded.WorkerEvents, err = f.readWorkerEvents(f.load.prefix, "default")
		return err
	})
}

// readWhileIdle fails unless the workflows of recorded were idle before and after readState.
func (f *fixture) readWhileIdle(recorded *roundRecord, readState func() error) error {
	stepCount, err := f.countIdleSteps(recorded)
	if err != nil {
		return err
	}
	if err := errors.Join(readState(), f.readHistories(recorded)); err != nil {
		return err
	}
	if laterCount, err := f.countIdleSteps(recorded); err != nil || laterCount != stepCount {
		return errors.Join(err, fmt.Errorf("the step count changed from %d to %d", stepCount, laterCount))
	}
	return nil
}

func (f *fixture) readWorkerEvents(prefix, table string) (events []workerEvent, _ error) {
	content, err := os.ReadFile(f.eventPath)
	for line := range bytes.Lines(content) {
		if bytes.Contains(line, []byte(prefix)) && bytes.Contains(line, []byte(strconv.Quote(table))) {
			events = append(events, decodeJSON[workerEvent](line))
		}
	}
	return events, err
}

func (f *fixture) countIdleSteps(recorded *roundRecord) (stepCount uint64, _ error) {
	for _, key := range recorded.Keys {
		if key.WorkflowType == "" {
			continue
		}
		description, err := f.client.DescribeWorkflow(f.t.Context(), &keelsonv1.DescribeRequest{Table: key.Table, Type: key.WorkflowType, Id: key.Key})
		// The backup of a restored table can precede the first step, which stores an item.
		if isRestored := recorded != &f.load.record; isRestored && errors.Is(err, client.ErrNotFound) {
			items, scanErr := f.scanItems(key)
			if scanErr == nil && len(listSteps(&keyHistory{FinalItems: items})) == 0 {
				continue
			}
			err = errors.Join(err, scanErr)
		}
		if err != nil || description.InboxCount+description.TimerCount+description.RequestCount+description.UndeliveredEffectCount > 0 {
			return 0, errors.Join(err, fmt.Errorf("workflow %s is {%v}", key.Key, description))
		}
		stepCount += description.StepCount
	}
	return stepCount, nil
}

func (f *fixture) scanItems(key *keyHistory) (items []item, _ error) {
	for found, err := range f.client.SelectTable(key.Table).ScanAll(f.t.Context(), key.Key, client.ScanOptions{}) {
		if err != nil {
			return nil, err
		}
		items = append(items, item{found.SortKey, found.Value, found.Version})
	}
	return items, nil
}

// requireItemsRemain requires that the faults of later rounds changed no item that is written only once.
func (f *fixture) requireItemsRemain(key *keyHistory) {
	items, err := f.scanItems(key)
	f.requireNoError(err)
	for _, expected := range key.FinalItems {
		index, _ := slices.BinarySearchFunc(items, expected, func(a, b item) int { return cmp.Compare(a.SortKey, b.SortKey) })
		if expected.SortKey >= stepPrefix && (index == len(items) || !isSameItem(items[index], expected)) {
			f.t.Fatalf("item %s of key %s was lost or changed after its round", expected.SortKey, key.Key)
		}
	}
}
