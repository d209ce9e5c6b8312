package manager

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// benchmarkCluster answers every order at once and keeps no replica state. It measures the manager's own time: the
// Leader, State.Apply, the encoding of orders and the decoding of reports.
type benchmarkCluster struct {
	b                        *testing.B
	now                      time.Duration
	state                    *State
	leader                   *Leader
	proposals                [][]byte
	orders                   []*wire.Orders
	managerTime, longestCall time.Duration
}

const benchmarkNodeCount, benchmarkRackCount = 1000, 25

func (c *benchmarkCluster) Propose(command []byte) { c.proposals = append(c.proposals, command) }

func (c *benchmarkCluster) SendOrders(_ id.Node, orders *wire.Orders) {
	_, err := orders.MarshalVT()
	testutil.RequireNoError(c.b, err)
	c.orders = append(c.orders, orders)
}

func (c *benchmarkCluster) measureWork(work func()) {
	start := time.Now()
	work()
	elapsed := time.Since(start)
	c.managerTime, c.longestCall = c.managerTime+elapsed, max(c.longestCall, elapsed)
}

// answerOrders relies on a node's store ID being its node ID.
func answerOrders(orders *wire.Orders) *wire.Reports {
	reports := &wire.Reports{NodeId: orders.StoreId, StoreId: orders.StoreId, InventoryId: orders.InventoryId}
	for _, order := range orders.Orders {
		report := &wire.Report{Partition: order.Partition, Number: order.Number, Promised: order.Number, ReplicaId: order.ReplicaId}
		switch order.Type {
		case wire.OrderType_ORDER_TYPE_SEAL:
			report.Type, report.Consistent, report.Promotable = wire.ReportType_REPORT_TYPE_SEALED, true, true
			report.Configuration = order.Configuration
		case wire.OrderType_ORDER_TYPE_PROMOTE:
			report.Type = wire.ReportType_REPORT_TYPE_READY
		default:
			report.Type, report.Primary, report.Settled = wire.ReportType_REPORT_TYPE_STATUS, true, true
		}
		reports.Reports = append(reports.Reports, report)
	}
	return reports
}

// runUntilIdle exchanges messages, without advancing the time, until there are none.
func (c *benchmarkCluster) runUntilIdle() {
	var deadline time.Duration
	flush := func() { deadline = c.leader.Flush(c.now) }
	for c.measureWork(flush); len(c.proposals)+len(c.orders) > 0 || deadline <= c.now; c.measureWork(flush) {
		proposals, orders := c.proposals, c.orders
		c.proposals, c.orders = nil, nil
		for _, batch := range orders {
			if c.leader.getNode(id.Node(batch.StoreId)).record.Down {
				continue
			}
			encoded, err := answerOrders(batch).MarshalVT()
			testutil.RequireNoError(c.b, err)
			c.measureWork(func() {
				reports := &wire.Reports{}
				testutil.RequireNoError(c.b, reports.UnmarshalVT(encoded))
				c.leader.HandleReports(c.now, reports)
			})
		}
		c.measureWork(func() {
			for _, command := range proposals {
				testutil.RequireNoError(c.b, c.state.Apply(command))
			}
		})
	}
	if count := c.leader.GetStatus(c.now).PartitionsWithoutPrimary; count > 0 {
		c.b.Fatalf("%d partitions have no primary", count)
	}
}

func (c *benchmarkCluster) startLeader() {
	c.leader = NewLeader(c.now, c.state, Options{BalanceDelay: time.Hour}, c, rand.New(rand.NewPCG(c.state.sequence, 1)))
	c.runUntilIdle()
}

func startBenchmarkCluster(b *testing.B, partitionCount int) *benchmarkCluster {
	c := &benchmarkCluster{b: b, now: time.Second, state: NewState(Identity{ClusterID: testClusterID, Generation: testGeneration})}
	c.startLeader()
	for index := range uint64(benchmarkNodeCount) {
		c.leader.HandleHeartbeat(c.now, &wire.Heartbeat{
			NodeId: index + 1, StoreId: index + 1, Incarnation: 1, Active: true,
			Name: fmt.Sprint("node-", index), Rack: fmt.Sprint("rack-", index%benchmarkRackCount),
		}, func(*wire.HeartbeatResponse) {})
	}
	c.runUntilIdle()
	c.managerTime, c.longestCall = 0, 0
	c.measureWork(func() { c.leader.createTable("default", uint32(partitionCount), 3) })
	c.runUntilIdle()
	return c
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
			c.runBenchmark(b, "takeover", c.startLeader)
			var snapshot []byte
			c.runBenchmark(b, "capture", func() { c.measureWork(func() { c.state.Capture() }) })
			c.runBenchmark(b, "snapshot", func() { c.measureWork(func() { snapshot, _ = c.state.Capture().Encode() }) })
			c.runBenchmark(b, "restore", func() {
				c.measureWork(func() { testutil.RequireNoError(c.b, NewState(c.state.identity).Restore(snapshot)) })
			})
		})
	}
}

func (c *benchmarkCluster) runBenchmark(b *testing.B, name string, operation func()) {
	b.Run(name, func(b *testing.B) {
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		c.b, c.managerTime, c.longestCall = b, 0, 0
		before := c.state.reconfigurationCount
		for b.Loop() {
			operation()
		}
		b.ReportMetric(float64(c.managerTime.Nanoseconds())/float64(b.N), "ns/op")
		b.ReportMetric(float64(c.longestCall.Milliseconds()), "longest-call-ms")
		b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		b.ReportMetric(float64(c.state.reconfigurationCount-before)/float64(b.N), "failovers/op")
	})
}

// failOver fails nodes of one rack that hold about primaryCount primaries. Their return is not measured.
func (c *benchmarkCluster) failOver(rack, primaryCount int) {
	var victims []*node
	for index := rack; primaryCount > 0 && index < benchmarkNodeCount; index += benchmarkRackCount {
		victims, primaryCount = append(victims, c.leader.nodes[index]), primaryCount-c.leader.nodes[index].PrimaryCount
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
