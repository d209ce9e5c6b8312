package manager

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// benchmarkCluster answers every order at once and keeps no replica state. It measures the manager's own time: the
// Leader, State.Apply, the encoding of orders and the decoding of reports.
type benchmarkCluster struct {
	b           *testing.B
	now         time.Duration
	state       *State
	leader      *Leader
	proposals   [][]byte
	orders      []*wire.Orders
	managerTime time.Duration
}

const benchmarkNodeCount, benchmarkRackCount = 1000, 25

func (c *benchmarkCluster) Propose(command []byte) { c.proposals = append(c.proposals, command) }

func (c *benchmarkCluster) SendOrders(_ id.Node, orders *wire.Orders) {
	_, err := orders.MarshalVT()
	c.requireNoError(err)
	c.orders = append(c.orders, orders)
}

func (c *benchmarkCluster) requireNoError(err error) {
	if err != nil {
		c.b.Fatal(err)
	}
}

func (c *benchmarkCluster) measure(work func()) {
	start := time.Now()
	work()
	c.managerTime += time.Since(start)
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

// settle exchanges messages, without advancing the time, until there are none.
func (c *benchmarkCluster) settle() {
	for c.measure(func() { c.leader.Flush(c.now) }); len(c.proposals)+len(c.orders) > 0; {
		proposals, orders := c.proposals, c.orders
		c.proposals, c.orders = nil, nil
		for _, batch := range orders {
			if c.leader.getNode(id.Node(batch.StoreId)).record.Down {
				continue
			}
			encoded, err := answerOrders(batch).MarshalVT()
			c.requireNoError(err)
			c.measure(func() {
				reports := &wire.Reports{}
				c.requireNoError(reports.UnmarshalVT(encoded))
				c.leader.HandleReports(c.now, reports)
			})
		}
		c.measure(func() {
			for _, command := range proposals {
				c.requireNoError(c.state.Apply(command))
			}
			c.leader.Flush(c.now)
		})
	}
	if count := c.leader.GetStatus(c.now).PartitionsWithoutPrimary; count > 0 {
		c.b.Fatalf("%d partitions have no primary", count)
	}
}

func (c *benchmarkCluster) startLeader() {
	c.leader = NewLeader(c.now, c.state, Options{BalanceDelay: time.Hour}, c, rand.New(rand.NewPCG(c.state.sequence, 1)))
	c.settle()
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
	c.settle()
	c.managerTime = 0
	c.measure(func() { c.leader.createTable("default", uint32(partitionCount), 3) })
	c.settle()
	return c
}

// BenchmarkFailover fails nodes of one rack until they held the given number of primaries. Run it with -cpu 1.
func BenchmarkFailover(b *testing.B) {
	for _, size := range [][2]int{
		{25_000, 1000}, {100_000, 1000}, {1_000_000, 1000}, {100_000, 4000}, {1_000_000, 4000}, {1_000_000, 16_000}, {1_000_000, 40_000},
	} {
		b.Run(fmt.Sprintf("partitions=%d/primaries=%d", size[0], size[1]), func(b *testing.B) {
			c := startBenchmarkCluster(b, size[0])
			runtime.GC()
			c.managerTime = 0
			before, rack := c.state.reconfigurationCount, 0
			for b.Loop() {
				var victims []*node
				for index, count := rack, 0; count < size[1] && index < benchmarkNodeCount; index += benchmarkRackCount {
					victims, count = append(victims, c.leader.nodes[index]), count+c.leader.nodes[index].PrimaryCount
				}
				for _, n := range victims {
					c.measure(func() { c.leader.SetAlive(c.now, n.ID, false) })
				}
				c.settle()
				failoverTime := c.managerTime
				for _, n := range victims {
					c.leader.SetAlive(c.now, n.ID, true)
				}
				c.settle()
				c.managerTime, rack = failoverTime, (rack+1)%benchmarkRackCount
			}
			movedCount := float64(c.state.reconfigurationCount - before)
			b.ReportMetric(float64(c.managerTime.Nanoseconds())/float64(b.N), "ns/op")
			b.ReportMetric(movedCount/float64(b.N), "primaries/op")
			b.ReportMetric(float64(c.managerTime.Microseconds())/movedCount, "µs/primary")
		})
	}
}

// BenchmarkWholeState measures the operations whose cost grows with the total number of partitions.
func BenchmarkWholeState(b *testing.B) {
	for _, partitionCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprintf("partitions=%d", partitionCount), func(b *testing.B) {
			for b.Loop() {
				c := startBenchmarkCluster(b, partitionCount)
				report := func(unit string) {
					b.ReportMetric(float64(c.managerTime.Milliseconds()), unit)
					runtime.GC()
					c.managerTime = 0
				}
				report("create-ms")
				c.startLeader()
				report("takeover-ms")
				var memory runtime.MemStats
				runtime.ReadMemStats(&memory)
				b.ReportMetric(float64(memory.HeapAlloc)/float64(partitionCount), "heap-B/partition")
				var snapshot []byte
				c.measure(func() { snapshot, _ = c.state.Snapshot() })
				report("snapshot-ms")
				b.ReportMetric(float64(len(snapshot))/float64(partitionCount), "snapshot-B/partition")
				c.measure(func() { c.requireNoError(c.state.Restore(snapshot)) })
				report("restore-ms")
			}
		})
	}
}
