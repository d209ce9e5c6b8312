package client

import (
	"context"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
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
	return int(keys.FindPartitionIndex(partitionKey, uint32(len(l.Routes))))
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
	layout := Layout{TableID: table.Id, Routes: make([]Route, table.PartitionCount)}
	for index := range table.PartitionCount {
		route, _ := routes.GetRoute(id.MakePartition(id.Table(table.Id), index))
		layout.Routes[index] = Route{Number: uint64(route.Number), Primary: routes.GetNode(route.Primary).GetName()}
		for _, voter := range route.ListVoters() {
			layout.Routes[index].Voters = append(layout.Routes[index].Voters, routes.GetNode(voter).GetName())
		}
	}
	return layout, nil
}

// Connect fetches the routing of the client's table and connects to the nodes of its primaries, which the first
// operations would otherwise do. It is optional. A node that cannot be reached is not an error.
func (c *Client) Connect(ctx context.Context) error {
	layout, err := c.GetLayout(ctx)
	if err != nil {
		return err
	}
	primaries := map[*peer]bool{}
	c.cluster.mutex.Lock()
	for index := range layout.Routes {
		primaries[c.cluster.findPrimaryLocked(id.MakePartition(id.Table(layout.TableID), uint32(index)))] = true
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
