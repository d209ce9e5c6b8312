package promises

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

var busyDuration = flag.Duration("promises.busy", 0, "minimum time of each subtest of TestPromisesHoldOnBusyNodes; 0 skips it")

const (
	busyNodeCount = 4
	// bulkClientCount is enough for a node with one core to pace its event loop.
	bulkClientCount = 48
)

// busyScenarios need no faultfs.Disk, whose reads the kernel does not count as disk reads.
var busyScenarios = []scenario{
	{"kill", (*fixture).killMinority},
	{"pause", (*fixture).pauseMinority},
	{"isolate", (*fixture).isolatePrimary},
	{"primary moves", (*fixture).movePrimaries},
	{"drain", (*fixture).drainNode},
	{"wipe", (*fixture).wipeDisks},
	{"graceful restart", (*fixture).restartGracefully},
	{"rollback", (*fixture).rollBackVoter},
}

var busyDiskScenarios = []scenario{
	{"stalled disk", (*fixture).stallPrimaryDisk},
	{"power loss", (*fixture).cutAllPower},
	{"full disks", (*fixture).fillDisks},
	{"overlapping faults", (*fixture).overlapFaults},
}

// stallPrimaryDisk blocks the reads and syncs of a busy node.
func (f *fixture) stallPrimaryDisk() {
	node := f.chooseVoters()[0]
	f.Logf("stall the disk of %v", node)
	node.Disk.SetStalled(true)
	f.holdFault()
	node.Disk.SetStalled(false)
}

// TestPromisesHoldOnBusyNodes reaches the code that runs only while a node is short of CPU time and memory: the batch
// loop, the eviction of rows and range records, and loads. It needs 6 cores, and TMPDIR on a real disk.
func TestPromisesHoldOnBusyNodes(t *testing.T) {
	if *busyDuration == 0 {
		t.Skip("this test requires -promises.busy")
	}
	t.Run("Plaintext", func(t *testing.T) { checkBusyNodes(t, harness.Options{}, busyScenarios) })
	t.Run("TLS", func(t *testing.T) { checkBusyNodes(t, harness.Options{TLS: true}, busyScenarios) })
	t.Run("DiskFaults", func(t *testing.T) { checkBusyNodes(t, harness.Options{DiskFaults: true}, busyDiskScenarios) })
}

func checkBusyNodes(t *testing.T, variant harness.Options, faults []scenario) {
	runSeed := cmp.Or(*seed, rand.Uint64())
	t.Logf("seed %d", runSeed)
	cores := listAllowedCores(t)
	f := startFixture(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: busyNodeCount, PartitionCount: partitionCount}, Exclusive: true,
		NetworkFaults: true, DiskFaults: variant.DiskFaults, TLS: variant.TLS,
		Seed: runSeed, NodeFlags: []string{"--log-retention", "64MiB", "--memory", "64MiB"},
		Configure: func(spec *devcluster.Spec) {
			if spec.Role == devcluster.RoleNode {
				spec.Prefix = slices.Concat([]string{"taskset", "-c", cores[spec.Index%len(cores)]}, spec.Prefix)
			}
		},
	}, 2)
	for index := range bulkClientCount {
		f.bulkTransports = append(f.bulkTransports, newNativeTransport(fmt.Sprint("bulk-", index), f.NewClient()))
	}
	batchCycles, diskReadBytes := counterByProcess{}, counterByProcess{}
	var scenarios []scenario
	for _, current := range faults {
		scenarios = append(scenarios, scenario{current.name, func(f *fixture) {
			// The caches of restarted nodes fill, and their batch loops start.
			time.Sleep(time.Second)
			f.sampleCounters(batchCycles, diskReadBytes)
			current.run(f)
		}})
	}
	f.splitsUnderFaults = !variant.TLS
	f.runRounds(scenarios, scenarios, *busyDuration)
	t.Logf("%.0f batch cycles, %.0f bytes read from disk", batchCycles.sumValues(), diskReadBytes.sumValues())
	if batchCycles.sumValues() == 0 || diskReadBytes.sumValues() == 0 && !variant.DiskFaults {
		t.Error("expected batch cycles, which need idle cores, and disk reads, which need TMPDIR on a real disk")
	}
}

func listAllowedCores(t *testing.T) (cores []string) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores
}

// counterByProcess holds the last sample of a counter for each process ID.
type counterByProcess map[int]float64

func (c counterByProcess) sumValues() (sum float64) {
	for _, value := range c {
		sum += value
	}
	return sum
}

// sampleCounters skips a sample that fails, so the sums are lower bounds.
func (f *fixture) sampleCounters(batchCycles, diskReadBytes counterByProcess) {
	for _, node := range f.ListNodes() {
		if cycleCount, err := node.ReadMetric("keelson_batch_cycles_total"); err == nil {
			batchCycles[node.GetPID()] = cycleCount
		}
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", node.GetPID()))
		_, field, _ := strings.Cut(string(content), "\nread_bytes: ")
		var byteCount float64
		if _, err := fmt.Sscan(field, &byteCount); err == nil {
			diskReadBytes[node.GetPID()] = byteCount
		}
	}
}
