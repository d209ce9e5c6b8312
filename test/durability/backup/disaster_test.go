package backup_test

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestRestoreAfterLossOfCluster(t *testing.T) {
	t.Parallel()
	checkRestoreAfterLossOfCluster(t, openDirectory(t))
}

// disaster is what outlives the first cluster.
type disaster struct {
	url   string
	relay *relay
	items itemSet
	// hops must all have run in the end.
	hops []hop
	// The counter was at least minCount when the last backup began, and at most maxCount when it ended.
	minCount, maxCount int64
	requestResult      client.WriteResult
	lastVersion        uint64
}

var (
	repeatedWrite = client.Write{
		PartitionKey: "invoice", RequestID: "request-1", Mutations: []client.Mutation{client.Increment("total", 5)},
	}
	distantTimer = hop{Token: 1000, Delay: 100 * time.Hour}
)

func checkRestoreAfterLossOfCluster(t *testing.T, store objectStore) {
	d := &disaster{url: store.url, relay: &relay{t: t, keysByHop: map[hop][]string{}}, items: make(itemSet, 1000)}
	if t.Run("Backup", d.runOriginalCluster) {
		t.Run("Restore", d.runRestoredCluster)
	}
}

func (d *disaster) runOriginalCluster(t *testing.T) {
	c := startCluster(t, 3, 5, "--memory", "128MiB")
	d.relay.startWorker(c)
	d.items.changeItems(t, c.client, 1, 16<<10)
	var err error
	d.requestResult, err = c.client.Write(t.Context(), repeatedWrite)
	testutil.RequireNoError(t, err)
	load := c.StartLoad(verify.Options{})
	for token := range tokenCount {
		callHop(c, hop{Token: token})
	}
	var count atomic.Int64
	var counter sync.WaitGroup
	t.Cleanup(counter.Wait)
	counter.Go(func() {
		for value, err := int64(0), error(nil); err == nil; value, err = c.client.Increment(t.Context(), "counter", "", 1) {
			count.Store(value)
		}
	})

	// The first backup is a full one, and the second an incremental one.
	for round := range 2 {
		d.items.changeItems(t, c.client, 7+round, 0)
		d.items.changeItems(t, c.client, 11+round, 64)
		callHop(c, distantTimer)
		for index := range 16 {
			timer := hop{Token: tokenCount + len(d.hops)}
			d.hops = append(d.hops, timer)
			timer.Delay = time.Duration(1+index) * 250 * time.Millisecond
			callHop(c, timer)
		}
		d.minCount = count.Load()
		d.createBackupWithFaults(c)
		d.maxCount = count.Load() + 1
	}

	// The restore undoes these steps, so they run again.
	d.relay.waitForDeliveries(10 * tokenCount)
	d.lastVersion, err = c.client.Put(t.Context(), "after-backup", "", nil)
	testutil.RequireNoError(t, err)
	load.Check()
	c.Kill(c.ListProcesses()...)
}

// createBackupWithFaults kills the coordinator and the manager leader while a partition without a quorum holds the backup up.
func (d *disaster) createBackupWithFaults(c *cluster) {
	c.WaitUntilHealthy()
	var killed []*harness.Process
	for index, firstVoters := 1, c.ListVoters(0); killed == nil; index++ {
		voters := c.ListVoters(index)
		if others := harness.Exclude(voters, firstVoters...); len(others) > 0 {
			killed = []*harness.Process{others[0], harness.Exclude(voters, others[0])[0]}
		}
	}
	c.Kill(killed...)
	c.requireSuccess("backup", "create", d.url, "--wait=false")
	c.waitForJob("default", "is partly done", func(job *keelsonv1.BackupJob) bool {
		return job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING && job.Progress > 0
	})
	leaders := []*harness.Process{c.FindPrimary(0), c.FindManagerLeader()}
	c.Kill(leaders...)
	c.StartProcesses(append(killed, leaders...)...)
	c.waitForJob("default", "succeeds", hasSucceeded)
}

func (d *disaster) runRestoredCluster(t *testing.T) {
	c := startCluster(t, 1, 3)
	deliveryCount, _, highestActivationNumber := d.relay.getCounters()
	c.requireSuccess("backup", "verify", d.url)
	c.requireFailure(`table "default" already exists`, "backup", "restore", d.url)
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireSuccess("backup", "restore", d.url, "--wait=false")
	c.Restart(c.FindPrimary(0))
	c.waitForJob("default", "succeeds", hasSucceeded)
	c.client = c.newTableClient("default")
	d.relay.startWorker(c)
	d.checkItems(c)

	if number := callHop(c, hop{Token: 2000, Delay: time.Hour}); number <= highestActivationNumber {
		t.Fatalf("the restored table has issued activation number %d, and the original %d", number, highestActivationNumber)
	}
	description, err := c.client.DescribeWorkflow(t.Context(),
		&keelsonv1.DescribeRequest{Type: relayType, Id: distantTimer.getAccount()})
	testutil.RequireNoError(t, err)
	if !strings.Contains(description.String(), distantTimer.getSortKey()) {
		t.Fatalf("the workflow {%v} lacks the timer %q", description, distantTimer.getSortKey())
	}
	pausedCount, _, _ := d.relay.getCounters()
	testutil.RequireValue(t, "deliveries while the workflows are paused", pausedCount-deliveryCount, 0)

	d.relay.resumeAndCheck(c, "default", d.hops)
}

func (d *disaster) checkItems(c *cluster) {
	t := c.t
	d.items.requireItems(t, c.client)
	count, err := c.client.Increment(t.Context(), "counter", "", 0)
	if err != nil || count < d.minCount || count > d.maxCount {
		t.Fatalf("the counter is %d, expected %d to %d: %v", count, d.minCount, d.maxCount, err)
	}
	result, err := c.client.Write(t.Context(), repeatedWrite)
	if err != nil || result.Version != d.requestResult.Version || !slices.Equal(result.Counters, d.requestResult.Counters) {
		t.Fatalf("the repeated request returned %+v, expected %+v: %v", result, d.requestResult, err)
	}
	version, err := c.client.Put(t.Context(), "after-backup", "", nil)
	if err != nil || version <= d.lastVersion {
		t.Fatalf("the restored table has issued version %d, and the original %d: %v", version, d.lastVersion, err)
	}
}

// Each backup is taken while all tokens move, and restored beside the original.
func TestCutLosesAndRepeatsNoMessage(t *testing.T) {
	t.Parallel()
	store, c := openDirectory(t), startCluster(t, 1, 3)
	// With more partitions than concurrent tasks, many messages cross the cut.
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireSuccess("table", "create", "default", "--partitions", "96")
	c.client = c.newTableClient("default")
	r := &relay{t: t, keysByHop: map[hop][]string{}}
	r.startWorker(c)
	for token := range tokenCount {
		callHop(c, hop{Token: token})
	}
	var backups []jobOutput
	for range 3 {
		r.waitForDeliveries(tokenCount)
		backups = append(backups, c.createBackup(store.url))
	}
	c.requireSuccess("table", "pause-workflows", "default")
	var previousVersion uint64
	for _, backup := range backups {
		c.requireSuccess("backup", "restore", store.url, "--backup", backup.BackupID, "--table", backup.BackupID)
		r.resumeAndCheck(c, backup.BackupID, nil)
		version, err := c.newTableClient(backup.BackupID).Put(t.Context(), "key", "", nil)
		if err != nil || version>>partition.VersionIndexBits <= previousVersion>>partition.VersionIndexBits {
			t.Fatalf("the table has issued version %x, and the previous restore %x: %v", version, previousVersion, err)
		}
		previousVersion = version
	}
}

func TestRestoreSurvivesLossOfDiskAndResumesAfterCancellation(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3, "--memory", "64MiB"), make(itemSet, 4000)
	items.changeItems(t, c.client, 1, 16<<10)
	c.createBackup(store.url)
	items.changeItems(t, c.client, 3, 0)
	items.changeItems(t, c.client, 4, 1024)
	c.createBackup(store.url)
	c.requireSuccess("table", "drop", "default", "--yes")

	c.requireSuccess("backup", "restore", store.url, "--wait=false")
	c.requireSuccess("backup", "cancel")
	c.WaitUntilHealthy()
	wiped := c.ListNodes()[0]
	c.Kill(wiped)
	c.WipeData(wiped)
	c.StartProcesses(wiped)
	// On a slow machine the restore can end before its cancellation.
	if _, err := c.runCommand("backup", "restore", store.url); err != nil && !strings.Contains(err.Error(), "already exists") {
		t.Fatal(err)
	}
	c.WaitUntilHealthy()
	runConcurrently(t, partitionCount, func(index int) error {
		_, err := c.runCommand("partition", "move-primary", strconv.Itoa(index), wiped.Name)
		return err
	})
	items.requireItems(t, c.newTableClient("default"))
}
