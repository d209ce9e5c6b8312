package manager

import (
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The voters of the large table reach the manager but not each other, so each of their promotions times out.
func TestFailingPromotionsDelayNoOtherFailover(t *testing.T) {
	c := startCluster(t, 3, 3, 3*minWindowCapacity, Options{BalanceDelay: time.Hour})
	c.addNodes(3, 3)
	c.runFor(5 * time.Second)
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "events", PartitionCount: 1}, &keelsonv1.CreateTableResponse{})
	c.runUntilAvailable()
	c.nodes[1].isCutOff = true
	c.killNodes(c.nodes[0])
	c.runFor(25 * time.Second)
	p := &c.leader.findTable("events").partitions[0]
	c.killNodes(c.nodesByID[p.primary])
	c.runUntil(time.Second, "the connected partition has a primary", func() bool { return c.leader.hasPrimary(p) })
}
