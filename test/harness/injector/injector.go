// Package injector draws random faults for a cluster of real processes. Every randomized real-process test uses it,
// whatever checks its history. Tests with a fixed schedule call the methods of harness.Cluster themselves.
package injector

import (
	"fmt"
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

const (
	maxConcurrentFaults = 4
	maxFaultInterval    = 1500 * time.Millisecond
)

// Injector injects overlapping faults. Temporary faults may take any number of processes, and so quorums. At most one
// disk loses synced data at a time, because nothing is promised after a quorum is lost for good.
type Injector struct {
	*harness.Cluster
	// ClientHost is for a client that takes part in network splits.
	ClientHost *sandbox.Host
	// Counts holds the number of injections of each fault.
	Counts map[string]int

	t testing.TB
	// resizedTable is the table whose replica count changes.
	resizedTable string
	// active holds the faults that are not repaired, oldest first.
	active []*activeFault
	// snapshots holds an old disk of some processes.
	snapshots map[*harness.Process]string
}

// Fault is a kind of fault.
type Fault struct {
	name   string
	inject func(*Injector)
}

type activeFault struct {
	targets []*harness.Process
	repairs []func()
}

// New returns an injector for a cluster with harness.Options.NetworkFaults. Disk faults also need DiskFaults.
func New(t testing.TB, cluster *harness.Cluster, resizedTable string) *Injector {
	return &Injector{
		Cluster: cluster, ClientHost: cluster.NewHost(), Counts: map[string]int{},
		t: t, resizedTable: resizedTable, snapshots: map[*harness.Process]string{},
	}
}

// RunEpisode injects some faults of all kinds, and repairs them in reverse order.
func (i *Injector) RunEpisode(waitForProgress func()) {
	if i.Random.IntN(2) == 0 {
		waitForProgress()
		i.WaitUntilRecovered()
		i.injectFault(initialFaults)
		i.sleepBetweenFaults()
	}
	for range 1 + i.Random.IntN(maxConcurrentFaults) {
		i.injectFault(temporaryFaults)
		i.sleepBetweenFaults()
	}
	for len(i.active) > 0 {
		i.repairFault(len(i.active) - 1)
	}
	i.sleepBetweenFaults()
}

// OverlapFaults injects faultCount of faults, at most maxInterval apart. It repairs the oldest whenever
// concurrentCount are active, so quorums come and go.
func (i *Injector) OverlapFaults(faultCount, concurrentCount int, maxInterval time.Duration, faults ...Fault) {
	for range faultCount {
		if len(i.active) == concurrentCount {
			i.repairFault(0)
		}
		i.injectFault(faults)
		i.SleepRandomly(maxInterval)
	}
	for len(i.active) > 0 {
		i.repairFault(0)
	}
}

func (i *Injector) injectFault(faults []Fault) {
	chosen := faults[i.Random.IntN(len(faults))]
	i.Counts[chosen.name]++
	i.active = append(i.active, &activeFault{})
	chosen.inject(i)
}

func (i *Injector) repairFault(index int) {
	for _, repair := range slices.Backward(i.active[index].repairs) {
		repair()
	}
	i.active = slices.Delete(i.active, index, index+1)
}

// addRepair adds a function that ends the fault that is being injected.
func (i *Injector) addRepair(repair func()) {
	current := i.active[len(i.active)-1]
	current.repairs = append(current.repairs, repair)
}

// chooseFaultTarget returns a candidate that has no fault yet, for the fault that is being injected.
func (i *Injector) chooseFaultTarget(candidates []*harness.Process) *harness.Process {
	for _, fault := range i.active {
		candidates = harness.Exclude(candidates, fault.targets...)
	}
	target := i.ChooseProcess(candidates)
	current := i.active[len(i.active)-1]
	current.targets = append(current.targets, target)
	return target
}

// ChooseProcess returns a random one of candidates.
func (i *Injector) ChooseProcess(candidates []*harness.Process) *harness.Process {
	return candidates[i.Random.IntN(len(candidates))]
}

// SleepRandomly sleeps for less than maxDuration.
func (i *Injector) SleepRandomly(maxDuration time.Duration) {
	time.Sleep(time.Duration(i.Random.Int64N(int64(maxDuration))))
}

// sleepBetweenFaults favours short intervals, which interrupt a failover.
func (i *Injector) sleepBetweenFaults() {
	time.Sleep(time.Duration(i.Random.Int64N(int64(maxFaultInterval))) >> (3 * i.Random.IntN(2)))
}

// WaitUntilRecovered waits for full redundancy of the partitions and the manager, so that a fault may destroy a disk.
func (i *Injector) WaitUntilRecovered() {
	i.t.Helper()
	i.WaitUntilHealthy()
	i.WaitUntil(harness.RecoveryTimeout, "every manager member votes", func() error {
		members := harness.CallAdmin(i.Cluster, keelsonv1connect.AdminServiceClient.ListManagers, &keelsonv1.ListManagersRequest{}).Managers
		if len(members) != len(i.ListManagers()) || slices.ContainsFunc(members, func(m *keelsonv1.ManagerInfo) bool { return !m.Voter || !m.Reachable }) {
			return fmt.Errorf("the members are %v", members)
		}
		return nil
	})
}

func (i *Injector) listServers() []*harness.Process {
	return append(i.ListManagers(), i.ListNodes()...)
}
