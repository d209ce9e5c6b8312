package client

import (
	"context"
	"sort"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Layout is a node's view of where the partitions of a table are. It is a hint and may be out of date.
type Layout struct {
	TableID uint64
	// InitialPartitionCount is the number of partitions with which the table was created.
	InitialPartitionCount uint32
	// Settings may be nil.
	Settings *keelsonv1.TableSettings
	// Routes has one element for each partition, in the order of their hash ranges. Until the first split of the
	// table, that is the order of their indexes.
	Routes []Route
}

// Route is the location of one partition.
type Route struct {
	Index uint32
	// FirstHash is the start of the partition's range.
	FirstHash uint64
	// Number is the configuration number.
	Number uint64
	// Primary is a node name, or empty if the partition has no primary.
	Primary string
	Voters  []string
}

// FindPartitionIndex returns the index of the partition that holds partitionKey.
func (l Layout) FindPartitionIndex(partitionKey string) int {
	return int(l.FindRoute(partitionKey).Index)
}

// FindRoute returns the route of the partition that holds partitionKey.
func (l Layout) FindRoute(partitionKey string) Route {
	hash := layout.HashKey(partitionKey)
	return l.Routes[sort.Search(len(l.Routes), func(position int) bool { return l.Routes[position].FirstHash > hash })-1]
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
	leaves := routes.GetLeaves(id.Table(table.Id))
	result := Layout{TableID: table.Id, InitialPartitionCount: table.PartitionCount, Routes: make([]Route, 0, leaves.Count())}
	result.Settings = proto.CloneOf(table.Settings)
	for index := range leaves.Iterate() {
		route, _ := routes.GetRoute(id.MakePartition(id.Table(table.Id), index))
		described := Route{
			Index: index, FirstHash: table.GetLayout().GetRange(index).First,
			Number: uint64(route.Number), Primary: routes.GetNode(route.Primary).GetName(),
		}
		for _, voter := range route.ListVoters() {
			described.Voters = append(described.Voters, routes.GetNode(voter).GetName())
		}
		result.Routes = append(result.Routes, described)
	}
	return result, nil
}

// GetNewestLayout is GetLayout with the newest routing among up to 16 nodes, because one that is cut off from the manager
// answers with its old routing. It waits for a silent node for up to 2 s. Later calls of GetLayout return no older routing.
func (c *Client) GetNewestLayout(ctx context.Context) (Layout, error) {
	// The first routing has the addresses of the other nodes.
	if _, err := c.GetLayout(ctx); err != nil {
		return Layout{}, err
	}
	fetchContext, cancel := context.WithTimeout(ctx, maxRefreshDelay)
	defer cancel()
	sources, downloadPermit := c.cluster.listServers(), make(chan struct{}, 1)
	var requests sync.WaitGroup
	for _, source := range sources[:min(len(sources), maxRefreshSources)] {
		requests.Go(func() { _ = c.cluster.fetchRoutingFrom(fetchContext, source, downloadPermit) })
	}
	requests.Wait()
	return c.GetLayout(ctx)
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
	for _, route := range result.Routes {
		primaries[c.cluster.findPrimaryLocked(id.MakePartition(id.Table(result.TableID), route.Index))] = true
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
