package scale

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
)

func TestSelectAffectedCallsFindsTheFault(t *testing.T) {
	start := time.Now()
	getTime := func(milliseconds int) time.Time { return start.Add(time.Duration(milliseconds) * time.Millisecond) }
	// One call starts every 10 ms. A stall at 5 s is longer than the failover of the fault at 30 s, and is not the fault.
	var calls []victimCall
	for begin := 0; begin < 35_000; begin += 10 {
		end := begin + 1
		if begin >= 5000 && begin < 9000 {
			end = 9000
		} else if begin >= 30_000 && begin < 32_500 {
			end = 32_500
		}
		calls = append(calls, victimCall{getTime(begin), getTime(end), begin == 30_100})
	}
	faultTime, affected := selectAffectedCalls(calls, getTime(30_600))
	lateCount := affected.Latency.CountAbove(affectedDeadline)
	if !faultTime.Equal(getTime(29_991)) || affected.getCount() != 100 || affected.ErrorCount != 1 || lateCount != 50 {
		t.Errorf("fault at %v, %d late calls, %s; expected 29.991s, 50 late calls and 1 error among 100",
			faultTime.Sub(start), lateCount, affected.formatSummary())
	}
}

func TestAssignCoresSeparatesNodesAndGenerators(t *testing.T) {
	b := trackingBenchmark{binary: "keelson", nodeCount: 3, nodeCoreCount: 2, firstCore: 1, generatorCount: 2, clientCount: 256}
	if err := b.assignCores(rig.Cores{0, 1, 2, 3, 4, 5, 6}); err == nil {
		t.Error("cores without one for a generator were accepted")
	}
	if err := b.assignCores(rig.Cores{0, 1, 2, 3, 4, 5, 6, 8, 9, 10}); err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(b.nodeCores, []rig.Cores{{1, 2}, {3, 4}, {5, 6}}, slices.Equal) || !slices.Equal(b.clientCores, rig.Cores{8, 9}) {
		t.Errorf("the nodes have the cores %v and the generators %v", b.nodeCores, b.clientCores)
	}
}

func TestSumMachinesCountsEachHostOnce(t *testing.T) {
	var sample usageSample
	for address, packetCount := range map[string]float64{"a:7400": 1, "a:7410": 1, "b:7410": 10} {
		usage := rig.Usage{Machine: rig.MachineUsage{SentPacketCount: packetCount}}
		sample.servers = append(sample.servers, serverUsage{Usage: usage, server: server{address: address}})
	}
	if sum := sample.sumMachines(func(m rig.MachineUsage) float64 { return m.SentPacketCount }); sum != 11 {
		t.Errorf("the sum is %v, expected 11", sum)
	}
}
