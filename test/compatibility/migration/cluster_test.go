package migration_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// downtime is the time that the servers' clocks show since the kill, so that the result does not depend on the date.
const downtime = 20 * time.Minute

// openedCluster runs the current release on the directories or the backup of a fixture.
type openedCluster struct {
	*cluster
	record
}

func extractCluster(t *testing.T, f fixture) *openedCluster {
	c := &openedCluster{cluster: newCluster(t, harness.Options{Shape: f.getShape()})}
	for _, server := range c.listServers() {
		c.record = f.extractDirectory(t, server.Name, server.BackingDirectory)
	}
	return c
}

// setClocks applies to the later starts of all processes.
func (c *openedCluster) setClocks() {
	binary := c.CopyBinaryWithClockOffset(harness.GetBinary(), time.Until(c.KillTime.Add(downtime)))
	// The result then depends neither on the boot that has made the fixture, nor on this machine's uptime or NTP.
	c.Reboot(c.listServers()...)
	for _, process := range c.ListProcesses() {
		process.InstallBinary(binary)
	}
}

func (c *openedCluster) runCommand(arguments ...string) {
	c.t.Helper()
	c.WaitUntil(timeout, fmt.Sprint(arguments, " succeeds"), func() error {
		_, err := c.RunCommand(c.t.Context(), arguments...)
		return err
	})
}

func (c *openedCluster) migrateServers() {
	var paths []string
	for _, server := range c.listServers() {
		paths = append(paths, server.BackingDirectory)
	}
	migrateDirectories(c.t, paths...)
}

// requireRefusal starts a server that must exit without a change of its directory.
func (c *openedCluster) requireRefusal(server *harness.Process) {
	c.t.Helper()
	expected := hashFiles(c.t, server.BackingDirectory)
	server.AllowExit()
	testutil.RequireNoError(c.t, server.Start())
	c.WaitForLogText(timeout, server, "`keelson-migrate "+server.BackingDirectory+"`")
	c.WaitUntil(timeout, server.Name+" exits", func() error {
		if server.IsRunning() {
			return errors.New("it runs")
		}
		return nil
	})
	requireSameEntries(c.t, hashFiles(c.t, server.BackingDirectory), expected)
}

func (c *openedCluster) requireItem(table string, expected item) {
	c.t.Helper()
	request := &keelsonv1.GetRequest{Table: table, PartitionKey: expected.partitionKey, SortKey: expected.sortKey}
	if actual := callUntilSuccess(c.cluster, c.store.Get, request).Item; (actual == nil) != (expected.value == nil) ||
		!bytes.Equal(actual.GetValue(), expected.value) {
		c.t.Fatalf("item {%v} has the value %.40q, expected %.40q", request, actual.GetValue(), expected.value)
	}
}

func (c *openedCluster) requireItems(table string, count int, makeExpected func(int) item) {
	c.t.Helper()
	for index := range count {
		c.requireItem(table, makeExpected(index))
	}
}

// requireDefaultTable checks a table that has the rows of defaultTable. It starts the worker.
func (c *openedCluster) requireDefaultTable(table string) {
	c.t.Helper()
	c.requireItems(table, itemCount, makeItem)
	c.requireItems(table, c.LoadCount, makeLoadItem)
	if c.HasExpiry {
		c.requireItem(table, item{"expiring", "long", []byte("long")})
		c.requireItem(table, item{"expiring", "short", nil})
	}
	repeated := c.incrementCounter(table)
	testutil.RequireValue(c.t, "the repeated increment", fmt.Sprint(repeated.Version, repeated.Counters), fmt.Sprint(c.CounterVersion, []int{1}))

	worker, ledgerPath := c.ListWorkers()[0], filepath.Join(c.Directory, "ledger.jsonl")
	worker.Argv = append(worker.Argv, "--table", table, "--billing-file", ledgerPath)
	c.StartProcesses(worker)
	for shipment, expected := range c.Shipments {
		testutil.RequireValue(c.t, "the repeated call", c.callShipment(table, shipment, "charge", effectCents, 0), expected.ChargeOutput)
		c.sendCharge(table, shipment)
	}
	for shipment, expected := range c.Shipments {
		var description *keelsonv1.DescribeResponse
		c.WaitUntil(timeout, "only the late timer is pending", func() error {
			description = c.describeShipment(table, shipment)
			if description.UndeliveredEffectCount != 0 || description.InboxCount != 0 || description.TimerCount != 1 {
				return fmt.Errorf("%s is {%v}", shipment, description)
			}
			return nil
		})
		testutil.RequireValue(c.t, "the due time of the late timer", description.Timers[0].Time.AsTime(), expected.LateDueTime)
	}
	c.requireLedger(ledgerPath)
}

// requireLedger requires one key for each charge, and the earlier key for the one that the sink has seen before.
func (c *openedCluster) requireLedger(path string) {
	c.t.Helper()
	ledger, err := os.Open(path)
	testutil.RequireNoError(c.t, err)
	defer ledger.Close()
	entries := map[string]freight.LedgerEntry{}
	visitLedger(ledger, func(entry freight.LedgerEntry) { entries[entry.IdempotencyKey] = entry })
	actual, expected := map[string][]int64{}, map[string][]int64{}
	for _, entry := range entries {
		actual[entry.WorkflowID] = append(actual[entry.WorkflowID], entry.Cents)
		slices.Sort(actual[entry.WorkflowID])
	}
	for shipment, recorded := range c.Shipments {
		expected[shipment] = []int64{messageCents, timerCents, effectCents}
		if entry := entries[recorded.EffectKey]; entry.WorkflowID != shipment || entry.Cents != effectCents {
			c.t.Errorf("key %s has the entry %+v, expected %d cents for %s", recorded.EffectKey, entry, effectCents, shipment)
		}
	}
	requireSameEntries(c.t, actual, expected)
}

// waitForSingleEntries returns the quarantined partitions of singleTable.
func (c *openedCluster) waitForSingleEntries() (entries []*keelsonv1.QuarantineInfo) {
	c.t.Helper()
	c.WaitUntil(timeout, "the quarantined store is listed", func() error {
		response, err := harness.TryAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		entries = slices.DeleteFunc(slices.Clone(response.GetEntries()), func(entry *keelsonv1.QuarantineInfo) bool { return entry.Table != singleTable })
		if len(entries) == 0 {
			return errors.Join(fmt.Errorf("the list is {%v}", response), err)
		}
		return nil
	})
	return entries
}

func (c *openedCluster) recoverSingleTable() {
	c.t.Helper()
	for _, entry := range c.waitForSingleEntries() {
		c.runCommand("partition", "force-recover", fmt.Sprint(entry.Partition), "--table", singleTable, "--source", entry.Id, "--yes")
	}
	c.requireItems(singleTable, singleItemCount, makeItem)
}

func TestKilledClustersOpenWhole(t *testing.T) {
	for _, f := range fixtures {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			c := extractCluster(t, f)
			if f.needsMigration {
				c.requireRefusal(c.ListNodes()[0])
				if !f.isConverting {
					c.requireRefusal(c.ListManagers()[0])
				}
				c.migrateServers()
			}
			c.setClocks()
			c.StartProcesses(c.listServers()...)
			c.recoverSingleTable()
			c.WaitUntilHealthy()
			for _, server := range c.listServers() {
				isSuspected := bytes.Contains(server.ReadLog(), []byte("DOUBT_LEVEL_SUSPECTED"))
				testutil.RequireValue(t, "whether "+server.Name+" is suspected", isSuspected, false)
			}
			expectedVersion := id.ClusterVersion4
			if f.commit == harness.Version5Commit {
				expectedVersion = id.ClusterVersion5
			}
			testutil.RequireValue(t, "the cluster version", c.GetStatus().ClusterVersion, uint32(expectedVersion))
			c.runCommand("cluster", "finalize-upgrade", "--yes")
			c.Restart(c.listServers()...)
			c.requireItems(bulkTable, bulkItemCount, makeBulkItem)
			c.requireDefaultTable(defaultTable)
		})
	}
}

func TestBackupsRestoreWhole(t *testing.T) {
	for _, f := range fixtures {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			const table = "restored"
			shape := devcluster.Shape{ManagerCount: 1, NodeCount: 3, WorkerCount: 1, PartitionCount: 1}
			c := &openedCluster{cluster: newCluster(t, harness.Options{Shape: shape})}
			path := filepath.Join(c.Directory, backupName)
			c.record = f.extractDirectory(t, backupName, path)
			c.setClocks()
			c.StartProcesses(c.listServers()...)
			c.runCommand("cluster", "init")
			c.WaitUntilHealthy()
			c.runCommand("backup", "verify", "file://"+path)
			c.runCommand("backup", "restore", "file://"+path, "--table", table)
			c.runCommand("table", "resume-workflows", table)
			c.requireDefaultTable(table)
		})
	}
}

func TestDamagedStoreIsRepairedAfterMigration(t *testing.T) {
	c := extractCluster(t, format1Fixture)
	node := c.ListNodes()[1]
	damageLargestTable(t, node.BackingDirectory)
	c.migrateServers()
	c.setClocks()
	c.StartProcesses(c.listServers()...)
	c.recoverSingleTable()
	c.WaitForLogText(timeout, node, "a replica is no longer damaged")
	c.WaitUntilHealthy()
	c.runCommand("partition", "move-primary", "0", node.Name, "--table", bulkTable)
	c.requireItems(bulkTable, bulkItemCount, makeBulkItem)
	c.requireDefaultTable(defaultTable)
}

// Release 0.1.0 left the time of a partition ahead for good once its nodes' clocks had been.
func TestTimeOfFormat1ThatIsAheadIsCorrected(t *testing.T) {
	t.Parallel()
	c := extractCluster(t, format1Fixture)
	c.migrateServers()
	c.KillTime = c.KillTime.AddDate(-1, 0, 0)
	c.setClocks()
	c.StartProcesses(c.ListProcesses()...)
	c.WaitForStatus(timeout, "the cluster has the time of the clocks", func(status *keelsonv1.GetStatusResponse) bool {
		return time.UnixMicro(status.ClusterTime).Sub(c.KillTime).Abs() < 2*downtime
	})
	const shipment = "later"
	c.callShipment(defaultTable, shipment, "invoice", lateCents, time.Hour)
	if dueTime := c.describeShipment(defaultTable, shipment).Timers[0].Time.AsTime(); dueTime.Sub(c.KillTime).Abs() > 2*time.Hour {
		t.Fatalf("a new timer of 1h is due at %v, expected a time shortly after %v", dueTime, c.KillTime)
	}
	testutil.RequireValue(t, "the repeated increment", c.incrementCounter(defaultTable).Version, c.CounterVersion)
	for shipment := range c.Shipments {
		c.WaitUntil(timeout, "only the late timer is pending", func() error {
			if description := c.describeShipment(defaultTable, shipment); description.InboxCount != 0 || description.TimerCount != 1 {
				return fmt.Errorf("%s is {%v}", shipment, description)
			}
			return nil
		})
	}
}

// Release 0.4.0 leaves such a store behind, because it never converts a quarantined one.
func TestQuarantinedStoreIsListedUntilMigrated(t *testing.T) {
	c := extractCluster(t, format2Fixture)
	c.migrateServers()
	node := c.FindProcess(quarantinedNodeName)
	for _, path := range findStores(t, node.BackingDirectory) {
		if len(readStore(t, path).progress) > 0 {
			testutil.RequireNoError(t, os.RemoveAll(path))
			format2Fixture.extractDirectory(t, node.Name+"/"+filepath.Base(path), path)
		}
	}
	c.setClocks()
	c.StartProcesses(c.listServers()...)
	entry := c.waitForSingleEntries()[0]
	if !strings.Contains(entry.Reason, "keelson-migrate") {
		t.Fatalf("the entry is {%v}, expected a reason that names keelson-migrate", entry)
	}
	_, err := c.RunCommand(t.Context(), "partition", "force-recover", fmt.Sprint(entry.Partition), "--table", singleTable, "--source", entry.Id, "--yes")
	if err == nil || !strings.Contains(err.Error(), "keelson-migrate") {
		t.Fatalf("the forced recovery returned %v, expected an error that names keelson-migrate", err)
	}
	c.Terminate(node)
	migrateDirectories(t, node.BackingDirectory)
	c.StartProcesses(node)
	c.recoverSingleTable()
}
