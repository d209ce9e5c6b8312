package promises

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// storageScenarios interrupt the background work of nodes whose data exceeds their memory. None damages a file.
var storageScenarios = []scenario{
	{"consecutive outages", (*fixture).repeatOutages},
	{"power loss at a new file", (*fixture).cutPowerAtNewFiles},
	{"interrupted copy in place", func(f *fixture) { f.interruptCopy(f.outlastLog) }},
	{"interrupted copy to an empty disk", func(f *fixture) { f.interruptCopy(f.WipeData) }},
	{"failovers during slow reads", (*fixture).failOverDuringSlowReads},
	{"power loss on full disks", func(f *fixture) {
		f.fillDisks()
		f.restartAfterPowerLoss(f.ListNodes()...)
	}},
	{"overlapping faults", (*fixture).overlapFaults},
}

// storageMetrics must all rise in a run of all storageScenarios.
var storageMetrics = []string{
	"keelson_store_flushed_bytes_total", "keelson_store_merged_bytes_total", "keelson_store_cold_gets_total",
	"keelson_store_cold_scans_total", "keelson_copy_received_bytes_total", "keelson_checkpoints_total",
}

func (f *fixture) restartAfterPowerLoss(targets ...*harness.Process) {
	f.sampleStorageMetrics()
	f.faults.CutPowerWithRandomLoss(targets...)
	f.faults.SleepRandomly(500 * time.Millisecond)
	f.StartProcesses(targets...)
}

// repeatOutages interrupts recoveries too. Each outage can leave unacknowledged writes on another voter.
func (f *fixture) repeatOutages() {
	const outageCount = 6
	for range outageCount {
		targets := f.listServers()
		if f.Random.IntN(2) == 0 {
			targets = f.chooseProcesses(f.ListNodes(), 1+f.Random.IntN(len(f.ListNodes())))
		}
		f.faults.CutPowerWithRandomLoss(targets...)
		late := f.faults.ChooseProcess(targets)
		f.StartProcesses(harness.Exclude(targets, late)...)
		f.faults.SleepRandomly(4 * time.Second >> (3 * f.Random.IntN(2)))
		f.StartProcesses(late)
		f.faults.SleepRandomly(3 * time.Second >> (3 * f.Random.IntN(2)))
	}
}

// cutPowerAtNewFiles hits a flush or a merge between its first write and the record in the manifest.
func (f *fixture) cutPowerAtNewFiles() {
	const outageCount, syncDelay = 5, 20 * time.Millisecond
	for range outageCount {
		node := f.faults.ChooseProcess(f.ListNodes())
		f.requireProgress()
		node.Disk.SetSyncDelay(syncDelay)
		knownPaths := node.ListRowFiles()
		isNew := func(path string) bool { return !slices.Contains(knownPaths, path) }
		// A node that has just lost its replicas creates no file.
		for start := time.Now(); time.Since(start) < 10*time.Second && !slices.ContainsFunc(node.ListRowFiles(), isNew); {
			time.Sleep(2 * time.Millisecond)
		}
		f.faults.SleepRandomly(4 * syncDelay)
		targets := []*harness.Process{node}
		if f.Random.IntN(2) == 0 {
			targets = append(targets, harness.Exclude(f.ListNodes(), node)...)
		}
		if f.Random.IntN(2) == 0 {
			// The next processes read what their predecessors have not synced, and must not rely on it.
			f.Restart(targets...)
			f.waitUnderLoad()
		}
		f.faults.CutPowerWithRandomLoss(targets...)
		node.Disk.SetSyncDelay(faultfs.DefaultSyncDelay)
		f.StartProcesses(targets...)
	}
}

// outlastLog writes twice the retained log to each partition, on average.
func (f *fixture) outlastLog(*harness.Process) {
	const keyCount, valueBytes = 64, 512 << 10
	value := make([]byte, valueBytes)
	for index := range 2 * partitionCount * logRetentionBytes / valueBytes {
		f.WaitUntil(recoveryLimit, "a large value is written", func() error {
			_, err := f.client.Put(f.t.Context(), fmt.Sprint("filler-", index%keyCount), "", value)
			return err
		})
	}
}

// interruptCopy stops a voter, makes it need a copy, and then interrupts the receiver and the sources.
func (f *fixture) interruptCopy(causeCopy func(stopped *harness.Process)) {
	const faultCount = 5
	receiver := f.faults.ChooseProcess(f.chooseVoters())
	f.Kill(receiver)
	f.requireProgress()
	causeCopy(receiver)
	f.StartProcesses(receiver)
	for range faultCount {
		// The copy may have ended, or have gone to another node.
		for start := time.Now(); time.Since(start) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
			if receivedBytes, _ := receiver.ReadMetric("keelson_copy_received_bytes_total"); receivedBytes > 0 {
				break
			}
		}
		f.faults.SleepRandomly(500 * time.Millisecond)
		switch source := f.faults.ChooseProcess(harness.Exclude(f.ListNodes(), receiver)); f.Random.IntN(4) {
		case 0:
			f.restartAfterPowerLoss(source)
		case 1:
			f.restartAfterPowerLoss(f.ListNodes()...)
		case 2:
			f.Pause(source)
			f.waitUnderLoad()
			f.Resume(source)
		default:
			f.restartAfterPowerLoss(receiver)
		}
	}
}

// failOverDuringSlowReads lets cold reads overlap writes, merges and changes of the primary.
func (f *fixture) failOverDuringSlowReads() {
	setReadDelays := func(delay time.Duration) {
		for _, node := range f.ListNodes() {
			node.Disk.SetReadDelay(delay)
		}
	}
	setReadDelays(3 * time.Millisecond)
	f.movePrimaries()
	f.pauseMinority()
	f.waitUntilRecovered()
	f.isolatePrimary()
	setReadDelays(0)
}

// requireNoDamage holds after any faults that leave the disks intact.
func (f *fixture) requireNoDamage() {
	f.t.Helper()
	f.requireProgress()
	f.sampleStorageMetrics()
	if entries := f.listQuarantine(); len(entries) > 0 {
		f.t.Fatalf("the quarantine has %v, although no fault has damaged a disk", entries)
	}
	if count := f.countDamagedFiles(); count > 0 {
		f.t.Fatalf("the nodes have found %d damaged files, although no fault has damaged one", count)
	}
}

func (f *fixture) countDamagedFiles() (count int) {
	for _, node := range f.ListNodes() {
		count += bytes.Count(node.ReadLog(), []byte("found a damaged file"))
	}
	return count
}

// sampleStorageMetrics skips a sample that fails, so the sums are lower bounds.
func (f *fixture) sampleStorageMetrics() {
	for _, node := range listRunning(f.ListNodes()) {
		for name, counter := range f.combined.storageCounters {
			if value, err := node.ReadMetric(name); err == nil {
				counter[node.GetPID()] = value
			}
		}
		if count, _ := node.ReadMetric("keelson_scrub_divergences_total"); count > 0 {
			f.t.Fatalf("the scrubs of %s have found %.0f ranges that differ between replicas", node, count)
		}
	}
}

func (f *fixture) requireStorageWork() {
	for _, name := range storageMetrics {
		sum := f.combined.storageCounters[name].sumValues()
		f.t.Logf("%s: %.0f", name, sum)
		if sum == 0 && *scenarioPattern == "" {
			f.t.Errorf("%s has stayed 0, so the run has not reached that code", name)
		}
	}
}
