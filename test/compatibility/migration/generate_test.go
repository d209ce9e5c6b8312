package migration_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// TestGenerateFixtures runs the earlier releases from the Git history. For a new format, add a fixture and run
//
//	go test ./test/compatibility/migration -run TestGenerateFixtures -generate
func TestGenerateFixtures(t *testing.T) {
	if !*generates {
		t.Skip("this test requires -generate")
	}
	for _, f := range fixtures {
		if _, err := os.Stat(f.getArchivePath()); err == nil {
			continue
		}
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			options := harness.Options{Shape: f.getShape(), NodeFlags: []string{"--log-retention", "1MiB"}}
			g := &generator{cluster: newCluster(t, options), fixture: f, outputDirectory: t.TempDir()}
			g.createCluster()
			g.writeRows()
			g.killUnderLoad()
			g.createBackup()
			if f.isConverting {
				g.interruptConversion()
			}
			g.quarantineStore()
			g.writeArchive()
		})
	}
}

type generator struct {
	*cluster
	fixture
	record
	outputDirectory string
}

func (g *generator) startServers(commit string) {
	binary, err := harness.BuildRelease(g.t.Context(), commit)
	testutil.RequireNoError(g.t, err)
	for _, process := range g.ListProcesses() {
		process.Argv[0] = binary
	}
	g.StartProcesses(g.listServers()...)
}

// runCommand runs the release of the servers until it succeeds.
func (g *generator) runCommand(arguments ...string) {
	g.WaitUntil(timeout, fmt.Sprint(arguments, " succeeds"), func() error {
		command := exec.CommandContext(g.t.Context(), g.ListNodes()[0].Argv[0], arguments...)
		command.Env = append(command.Environ(), "KEELSON_ENDPOINTS="+strings.Join(g.ListEndpoints(), ","))
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

func (g *generator) createCluster() {
	g.startServers(g.commit)
	if g.commit != commit010 {
		g.runCommand("cluster", "init")
	}
	g.WaitUntilHealthy()
	g.runCommand("table", "create", bulkTable, "--partitions", "1")
	g.runCommand("table", "create", singleTable, "--partitions", "3", "--replicas", "1")
}

func (g *generator) writeItems(table string, start, end int, makeWritten func(int) item) {
	for index := start; index < end; index++ {
		callUntilSuccess(g.cluster, g.store.Write, makeWrite(table, makeWritten(index), 0))
	}
}

// writeRows leaves a part of each kind of row only in the engine's files, and a part only in the WAL.
func (g *generator) writeRows() {
	g.writeItems(defaultTable, 0, itemCount, func(index int) item {
		earlier := makeItem(index)
		earlier.value = []byte("earlier")
		return earlier
	})
	g.writeItems(bulkTable, 0, bulkItemCount/2, makeBulkItem)
	g.writeItems(defaultTable, 0, itemCount*3/4, makeItem)
	g.writeItems(singleTable, 0, singleItemCount/2, makeItem)
	g.CounterVersion = g.incrementCounter(defaultTable).Version
	if g.HasExpiry = g.commit != commit010 && g.commit != commit020; g.HasExpiry {
		callUntilSuccess(g.cluster, g.store.Write, makeWrite(defaultTable, item{"expiring", "long", []byte("long")}, longTTL))
		callUntilSuccess(g.cluster, g.store.Write, makeWrite(defaultTable, item{"expiring", "short", []byte("short")}, shortTTL))
	}
	g.Shipments = map[string]shipmentRecord{}
	g.deliverEffect()
	effectKeys := g.holdEffects()
	for index := range shipmentCount {
		if index == shipmentCount/2 {
			g.writeItems(bulkTable, bulkItemCount/2, bulkItemCount, makeBulkItem)
		}
		g.addShipment(fmt.Sprint("shipment-", index), effectKeys)
	}
	g.addPendingSteps()
	g.writeItems(defaultTable, itemCount*3/4, itemCount, makeItem)
	g.writeItems(singleTable, singleItemCount/2, singleItemCount, makeItem)
}

func (g *generator) deliverEffect() {
	g.StartProcesses(g.ListWorkers()...)
	g.callShipment(defaultTable, deliveredShipment, "charge", effectCents, 0)
	g.WaitUntil(timeout, "the effect is delivered", func() error {
		if count := g.describeShipment(defaultTable, deliveredShipment).UndeliveredEffectCount; count > 0 {
			return fmt.Errorf("%d effects are undelivered", count)
		}
		return nil
	})
	g.Kill(g.ListWorkers()...)
}

// holdEffects makes the worker's ledger a named pipe, which takes each line and fails each sync. It returns the
// idempotency key of each shipment's first effect.
func (g *generator) holdEffects() *sync.Map {
	path, worker := filepath.Join(g.Directory, "held-ledger"), g.ListWorkers()[0]
	testutil.RequireNoError(g.t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	testutil.RequireNoError(g.t, err)
	g.t.Cleanup(func() { _ = pipe.Close() })
	effectKeys := &sync.Map{}
	go visitLedger(pipe, func(entry freight.LedgerEntry) { effectKeys.LoadOrStore(entry.WorkflowID, entry.IdempotencyKey) })
	worker.Argv = append(worker.Argv, "--billing-file", path)
	return effectKeys
}

func (g *generator) addShipment(shipment string, effectKeys *sync.Map) {
	g.StartProcesses(g.ListWorkers()...)
	added := shipmentRecord{ChargeOutput: g.callShipment(defaultTable, shipment, "charge", effectCents, 0)}
	g.WaitUntil(timeout, "the sink has seen the charge", func() error {
		key, found := effectKeys.Load(shipment)
		if !found {
			return errors.New("the ledger has no entry")
		}
		added.EffectKey = key.(string)
		return nil
	})
	g.callShipment(defaultTable, shipment, "invoice", lateCents, 12*time.Hour)
	added.LateDueTime = g.describeShipment(defaultTable, shipment).Timers[0].Time.AsTime()
	g.Shipments[shipment] = added
}

// addPendingSteps stops the worker before the timers are due.
func (g *generator) addPendingSteps() {
	for shipment := range g.Shipments {
		g.callShipment(defaultTable, shipment, "invoice", timerCents, 3*time.Second)
	}
	g.Kill(g.ListWorkers()...)
	for shipment := range g.Shipments {
		g.sendCharge(defaultTable, shipment)
		testutil.RequireValue(g.t, "the timers of "+shipment, g.describeShipment(defaultTable, shipment).TimerCount, 2)
	}
}

func (g *generator) killUnderLoad() {
	var loadCount atomic.Int64
	var load sync.WaitGroup
	load.Go(func() {
		for index := 0; ; index++ {
			if _, err := g.store.Write(g.t.Context(), makeWrite(defaultTable, makeLoadItem(index), 0)); err != nil {
				return
			}
			loadCount.Add(1)
		}
	})
	g.WaitUntil(timeout, "the load runs", func() error {
		if count := loadCount.Load(); count < 100 {
			return fmt.Errorf("it has %d writes", count)
		}
		return nil
	})
	g.Kill(g.listServers()...)
	load.Wait()
	g.KillTime, g.LoadCount = time.Now(), int(loadCount.Load())
}

// createBackup leaves the directories as they were.
func (g *generator) createBackup() {
	snapshots := map[*harness.Process]string{}
	for _, server := range g.listServers() {
		snapshots[server] = g.SnapshotData(server)
	}
	g.startServers(g.backupCommit)
	g.WaitUntilHealthy()
	g.runCommand("cluster", "finalize-upgrade", "--yes")
	g.runCommand("backup", "create", "file://"+filepath.Join(g.outputDirectory, backupName))
	g.Kill(g.listServers()...)
	for server, snapshot := range snapshots {
		g.RollBackData(server, snapshot)
	}
}

// interruptConversion lets each node run in short slices, until runs durably has some but not all of its partitions.
func (g *generator) interruptConversion() {
	g.startServers(harness.PreviousCommit)
	g.WaitUntilHealthy()
	g.Pause(g.ListNodes()[1:]...)
	// The finalization needs a recent heartbeat of each node, and the first one forwards it.
	var finalization sync.WaitGroup
	finalization.Go(func() {
		_, _ = harness.NewAdminClient(g.ListNodes()[0]).FinalizeUpgrade(g.t.Context(), &keelsonv1.FinalizeUpgradeRequest{})
	})
	defer finalization.Wait()
	isSyncDue := map[*harness.Process]bool{}
	deadline := time.Now().Add(timeout)
	for remaining := g.ListNodes(); len(remaining) > 0 && time.Now().Before(deadline); {
		for _, node := range remaining {
			testutil.RequireNoError(g.t, node.Signal(syscall.SIGCONT))
			time.Sleep(500 * time.Microsecond)
			testutil.RequireNoError(g.t, node.Signal(syscall.SIGSTOP))
			if !isSyncDue[node] && len(node.ListRowFiles()) > 0 {
				// The engine syncs 2 s after a chunk, and otherwise only at the end of so small a conversion.
				time.Sleep(2100 * time.Millisecond)
				isSyncDue[node] = true
			}
			if len(readStore(g.t, findStores(g.t, node.BackingDirectory)[0]).progress) > 0 {
				g.Kill(node)
				remaining = harness.Exclude(remaining, node)
			}
		}
	}
	g.Kill(g.listServers()...)
	g.KillTime = time.Now()
	for _, node := range g.ListNodes() {
		storePath := findStores(g.t, node.BackingDirectory)[0]
		_, err := os.Stat(filepath.Join(storePath, datadir.PebbleName))
		if count := len(readStore(g.t, storePath).progress); err != nil || count == 0 || count > 5 {
			g.t.Fatalf("%s has converted %d partitions, and Pebble's directory gives %v; expected 1 to 5 and no error; generate again", node, count, err)
		}
	}
}

// quarantineStore starts one node without its identity, while no other server runs.
func (g *generator) quarantineStore() {
	if !g.isConverting {
		binary, err := harness.BuildRelease(g.t.Context(), g.commit)
		testutil.RequireNoError(g.t, err)
		g.FindProcess(quarantinedNodeName).Argv[0] = binary
	}
	node := g.FindProcess(quarantinedNodeName)
	for _, path := range node.ListDataFiles("identity*.json") {
		testutil.RequireNoError(g.t, os.Remove(path))
	}
	g.StartProcesses(node)
	g.WaitUntil(timeout, "the node has a new store", func() error {
		_, err := node.FetchPage("/healthz")
		return err
	})
	g.Kill(node)
	testutil.RequireValue(g.t, "the number of stores", len(findStores(g.t, node.BackingDirectory)), 2)
}

func (g *generator) writeArchive() {
	content, err := json.MarshalIndent(g.record, "", "  ")
	testutil.RequireNoError(g.t, errors.Join(err, os.WriteFile(filepath.Join(g.outputDirectory, recordName), content, 0o600)))
	for _, server := range g.listServers() {
		// These files hold no data.
		for _, path := range append(server.ListDataFiles("BALLAST-*"), server.ListDataFiles("*.spare")...) {
			testutil.RequireNoError(g.t, os.Remove(path))
		}
		testutil.RequireNoError(g.t, os.CopyFS(filepath.Join(g.outputDirectory, server.Name), os.DirFS(server.BackingDirectory)))
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	testutil.RequireNoError(g.t, errors.Join(writer.AddFS(os.DirFS(g.outputDirectory)), writer.Close()))
	testutil.RequireNoError(g.t, os.WriteFile(g.getArchivePath(), archive.Bytes(), 0o644))
}
