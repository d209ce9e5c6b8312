package client

import (
	"context"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// Layout is a node's view of where the partitions of a table are. It is a hint and may be out of date.
type Layout struct {
	TableID uint64
	// Routes has one element for each partition, by index.
	Routes []Route
}

// Route is the location of one partition.
type Route struct {
	// Number is the configuration number.
	Number uint64
	// Primary is a node name, or empty if the partition has no primary.
	Primary string
	Voters  []string
}

// FindPartitionIndex returns the index of the partition that holds partitionKey.
func (l Layout) FindPartitionIndex(partitionKey string) int {
	return int(layout.New(uint32(len(l.Routes))).FindKey(partitionKey))
}

// GetLayout fetches the current routing of the client's table from a node. It does not need the manager.
func (c *Client) GetLayout(ctx context.Context) (Layout, error) {
	o := c.cluster.newOperation(destination{table: c.table})
	defer o.releaseToPool()
	o.setDeadline(ctx, time.Now())
	defer o.stopWaiting()
	if err := o.waitForTable(); err != nil {
		return Layout{}, err
	}
	c.cluster.mutex.Lock()
	defer c.cluster.mutex.Unlock()
	routes := c.cluster.router.GetTable()
	table := routes.FindTable(c.table)
	if table == nil || o.ctx.Err() != nil {
		return Layout{}, o.makeInterruptionError()
	}
	result := Layout{TableID: table.Id, Routes: make([]Route, table.GetLayout().GetIndexLimit())}
	for index := range table.GetLayout().IterateLeaves() {
		route, _ := routes.GetRoute(id.MakePartition(id.Table(table.Id), index))
		result.Routes[index] = Route{Number: uint64(route.Number), Primary: routes.GetNode(route.Primary).GetName()}
		for _, voter := range route.ListVoters() {
			result.Routes[index].Voters = append(result.Routes[index].Voters, routes.GetNode(voter).GetName())
		}
	}
	return result, nil
}

// Connect fetches the routing of the client's table and connects to the nodes of its primaries, which the first
// operations would otherwise do. It is optional. A node that cannot be reached is not an error.
func (c *Client) Connect(ctx context.Context) error {
	result, err := c.GetLayout(ctx)
	if err != nil {
		return err
	}
	primaries := map[*peer]bool{}
	c.cluster.mutex.Lock()
	for index := range result.Routes {
		primaries[c.cluster.findPrimaryLocked(id.MakePartition(id.Table(result.TableID), uint32(index)))] = true
	}
	c.cluster.mutex.Unlock()
	delete(primaries, nil)
	var dials []*dial
	for primary := range primaries {
		dials = append(dials, c.cluster.startDial(primary))
	}
	for _, started := range dials {
		select {
		case <-started.done:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}
