package leader

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// benchmarkCluster answers every command at once and keeps no replica state. It measures the manager's own time: the
// Leader, State.Apply, the encoding of commands and the decoding of responses.
type benchmarkCluster struct {
	b                        testing.TB
	now                      time.Duration
	state                    *state.State
	leader                   *Leader
	proposals                [][]byte
	replicaCommands          []*wire.ReplicaCommands
	managerTime, longestCall time.Duration
}

const benchmarkNodeCount, benchmarkRackCount = 1000, 25

func (c *benchmarkCluster) Propose(command []byte) { c.proposals = append(c.proposals, command) }

func (c *benchmarkCluster) ConfirmLeadership(done func()) { done() }

func (c *benchmarkCluster) SendCommands(_ id.Node, replicaCommands *wire.ReplicaCommands) {
	_, err := replicaCommands.MarshalVT()
	testutil.RequireNoError(c.b, err)
	c.replicaCommands = append(c.replicaCommands, replicaCommands)
}

func (c *benchmarkCluster) measureWork(work func()) {
	start := time.Now()
	work()
	elapsed := time.Since(start)
	c.managerTime, c.longestCall = c.managerTime+elapsed, max(c.longestCall, elapsed)
}

// answerCommands relies on a node's store ID being its node ID.
func answerCommands(replicaCommands *wire.ReplicaCommands) *wire.ReplicaResponses {
	replicaResponses := &wire.ReplicaResponses{NodeId: replicaCommands.StoreId, StoreId: replicaCommands.StoreId, InventoryId: replicaCommands.InventoryId}
	for _, command := range replicaCommands.ReplicaCommands {
		response := &wire.ReplicaResponse{Partition: command.Partition, Number: command.Number, Promised: command.Number, ReplicaId: command.ReplicaId}
		switch command.Type {
		case wire.CommandType_COMMAND_TYPE_SEAL:
			response.Type, response.Consistent, response.Promotable = wire.ResponseType_RESPONSE_TYPE_SEALED, true, true
			response.Configuration = command.Configuration
		case wire.CommandType_COMMAND_TYPE_PROMOTE:
			response.Type = wire.ResponseType_RESPONSE_TYPE_READY
		default:
			response.Type, response.Primary, response.Finalized = wire.ResponseType_RESPONSE_TYPE_STATUS, true, true
		}
		replicaResponses.ReplicaResponses = append(replicaResponses.ReplicaResponses, response)
	}
	return replicaResponses
}

// exchangeMessages runs, without advancing the time, until there is no message.
func (c *benchmarkCluster) exchangeMessages() {
	var deadline time.Duration
	flush := func() { deadline = c.leader.Flush(c.now) }
	for c.measureWork(flush); len(c.proposals)+len(c.replicaCommands) > 0 || deadline <= c.now; c.measureWork(flush) {
		proposals, replicaCommands := c.proposals, c.replicaCommands
		c.proposals, c.replicaCommands = nil, nil
		for _, batch := range replicaCommands {
			if c.leader.nodes.GetNode(id.Node(batch.StoreId)).Record.Down {
				continue
			}
			encoded, err := answerCommands(batch).MarshalVT()
			testutil.RequireNoError(c.b, err)
			c.measureWork(func() {
				replicaResponses := &wire.ReplicaResponses{}
				testutil.RequireNoError(c.b, replicaResponses.UnmarshalVT(encoded))
				c.leader.HandleResponses(c.now, replicaResponses)
			})
		}
		c.measureWork(func() {
			for _, command := range proposals {
				testutil.RequireNoError(c.b, c.state.Apply(command))
			}
		})
	}
}

func (c *benchmarkCluster) runUntilIdle() {
	c.exchangeMessages()
	if count := c.leader.GetStatus(c.now).PartitionsWithoutPrimary; count > 0 {
		c.b.Fatalf("%d partitions have no primary", count)
	}
}

func (c *benchmarkCluster) startLeader() {
	c.leader = NewLeader(c.now, c.state, view.Options{BalanceDelay: time.Hour}, c, rand.New(rand.NewPCG(c.state.Sequence, 1)))
	c.runUntilIdle()
}

func startBenchmarkCluster(b testing.TB, partitionCount int) *benchmarkCluster {
	return startClusterWithLeaves(b, layout.NewLeaves(layout.New(uint32(partitionCount))))
}

func startClusterWithLeaves(b testing.TB, leaves layout.Leaves) *benchmarkCluster {
	c := &benchmarkCluster{b: b, now: time.Second, state: state.NewState(state.Identity{ClusterID: testClusterID, Generation: testGeneration})}
	c.startLeader()
	c.sendHeartbeats()
	c.sendHeartbeats()
	c.managerTime, c.longestCall = 0, 0
	c.measureWork(func() {
		c.leader.tables.CreateTable("default", leaves, 3, nil)
	})
	c.exchangeMessages()
	c.sendHeartbeats()
	c.runUntilIdle()
	return c
}

// sendHeartbeats registers the nodes, or acknowledges the published store list.
func (c *benchmarkCluster) sendHeartbeats() {
	version := c.leader.lists.Published.GetList().GetVersion()
	for index := range uint64(benchmarkNodeCount) {
		c.leader.HandleHeartbeat(c.now, &wire.Heartbeat{
			NodeId: index + 1, StoreId: index + 1, Incarnation: 1, Active: true, StoreListVersion: version,
			Name: fmt.Sprint("node-", index), Rack: fmt.Sprint("rack-", index%benchmarkRackCount),
			Load: &wire.LoadReport{BusyShare: 0.6},
		}, func(*wire.HeartbeatResponse) {})
	}
	c.exchangeMessages()
}

func TestBenchmarkClusterStarts(t *testing.T) {
	c := startBenchmarkCluster(t, 2000)
	testutil.RequireValue(t, "the reconfiguration count", c.state.ReconfigurationCount, 2000)
}

// BenchmarkScale measures each operation at several numbers of partitions. Run it with -cpu 1 -benchtime 5x.
func BenchmarkScale(b *testing.B) {
	for _, partitionCount := range []int{25_000, 100_000, 1_000_000} {
		b.Run(fmt.Sprintf("partitions=%d", partitionCount), func(b *testing.B) {
			c := startBenchmarkCluster(b, partitionCount)
			b.Logf("the creation took %v, and its longest call %v", c.managerTime, c.longestCall)
			rack := 0
			for _, primaryCount := range []int{1000, 4000, 16_000, 40_000} {
				if primaryCount <= partitionCount/benchmarkRackCount {
					c.runBenchmark(b, fmt.Sprintf("failover=%d", primaryCount), func() {
						c.failOver(rack, primaryCount)
						rack = (rack + 1) % benchmarkRackCount
					})
				}
			}
			c.runBenchmark(b, "weights", func() {
				managerTime := c.managerTime
				c.sendHeartbeats()
				c.managerTime = managerTime
				c.measureWork(func() { c.leader.registry.RefreshNodes(0) })
			})
			c.runBenchmark(b, "takeover", c.startLeader)
			var snapshot []byte
			c.runBenchmark(b, "capture", func() { c.measureWork(func() { c.state.Capture() }) })
			c.runBenchmark(b, "snapshot", func() { c.measureWork(func() { snapshot, _ = c.state.Capture().Encode() }) })
			c.runBenchmark(b, "restore", func() {
				c.measureWork(func() { testutil.RequireNoError(c.b, state.NewState(c.state.Identity).Restore(snapshot)) })
			})
		})
	}
}

// BenchmarkLeaves measures the heap of a new leader with 100,000 partitions, of which some are the roots.
func BenchmarkLeaves(b *testing.B) {
	const leafCount = 100_000
	for _, rootCount := range []uint32{leafCount, 40_000, 4} {
		b.Run(fmt.Sprintf("roots=%d", rootCount), func(b *testing.B) {
			leaves, random := layout.NewLeaves(layout.New(rootCount)), rand.New(rand.NewPCG(1, 1))
			for leaves.Count() < leafCount {
				leaves.MarkSplit(leaves.FindHash(random.Uint64()))
			}
			c := startClusterWithLeaves(b, leaves)
			snapshot, err := c.state.Capture().Encode()
			testutil.RequireNoError(b, errors.Join(err, c.state.Restore(snapshot)))
			snapshotBytes := len(snapshot)
			for b.Loop() {
				c.startLeader()
			}
			runtime.GC()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc)/leafCount, "heap-B/leaf")
			b.ReportMetric(float64(snapshotBytes)/leafCount, "snapshot-B/leaf")
			b.ReportMetric(float64(c.state.MakeRoutingUpdate(0, 0).SizeVT())/leafCount, "routing-B/leaf")
		})
	}
}

func (c *benchmarkCluster) runBenchmark(b *testing.B, name string, operation func()) {
	b.Run(name, func(b *testing.B) {
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		c.b, c.managerTime, c.longestCall = b, 0, 0
		before := c.state.ReconfigurationCount
		for b.Loop() {
			operation()
		}
		b.ReportMetric(float64(c.managerTime.Nanoseconds())/float64(b.N), "ns/op")
		b.ReportMetric(float64(c.longestCall.Milliseconds()), "longest-call-ms")
		b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		b.ReportMetric(float64(c.state.ReconfigurationCount-before)/float64(b.N), "failovers/op")
	})
}

// failOver fails nodes of one rack that hold about primaryCount primaries. Their return is not measured.
func (c *benchmarkCluster) failOver(rack, primaryCount int) {
	var victims []*view.Node
	for index := rack; primaryCount > 0 && index < benchmarkNodeCount; index += benchmarkRackCount {
		victims, primaryCount = append(victims, c.leader.nodes.All[index]), primaryCount-c.leader.nodes.All[index].PrimaryCount
	}
	for _, n := range victims {
		c.measureWork(func() { c.leader.SetAlive(c.now, n.ID, false) })
	}
	c.runUntilIdle()
	managerTime, longestCall := c.managerTime, c.longestCall
	for _, n := range victims {
		c.leader.SetAlive(c.now, n.ID, true)
	}
	c.runUntilIdle()
	c.managerTime, c.longestCall = managerTime, longestCall
}
