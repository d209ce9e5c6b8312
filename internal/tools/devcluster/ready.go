package devcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	readyPollInterval = 20 * time.Millisecond
	readyCheckTimeout = time.Second
	logTailLineCount  = 10
)

// WaitReady initializes a new cluster, waits until every node is up and every partition has a primary, and then writes
// cluster.json. It fails with the end of a process's log if that process is not running.
func (c *Cluster) WaitReady(ctx context.Context) error {
	if err := c.InitCluster(ctx, c.options.ClientOptions...); err != nil {
		return err
	}
	connected, err := client.New(c.ListEndpoints(), c.options.ClientOptions...)
	if err != nil {
		return err
	}
	defer connected.Close()
	if err := c.pollUntilSuccess(ctx, func(ctx context.Context) error { return c.checkReady(ctx, connected) }); err != nil {
		return err
	}
	return c.WriteClusterFile()
}

// pollUntilSuccess repeats attempt until it succeeds, ctx ends or a process exits.
func (c *Cluster) pollUntilSuccess(ctx context.Context, attempt func(context.Context) error) error {
	for {
		for _, process := range c.ListProcesses() {
			if !process.IsRunning() {
				return fmt.Errorf("%s is not running; end of %s:\n%s", process.Name, process.LogPath, process.ReadLogTail(logTailLineCount))
			}
		}
		attemptContext, cancel := context.WithTimeout(ctx, readyCheckTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, readyPollInterval) {
			return fmt.Errorf("cluster in %s is not ready: %w: %w", c.options.Directory, err, ctx.Err())
		}
	}
}

func (c *Cluster) checkReady(ctx context.Context, connected *client.Client) error {
	listed, err := connected.GetAdmin().ListNodes(ctx, &keelsonv1.ListNodesRequest{})
	if err != nil {
		return err
	}
	states := map[string]string{}
	for _, node := range listed.Nodes {
		states[node.Name] = node.State
	}
	for _, node := range c.ListProcesses(RoleNode) {
		if state := states[node.Name]; state != "up" {
			return fmt.Errorf("the state of %s is %q", node.Name, state)
		}
	}
	status, err := connected.GetAdmin().GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	if status.PartitionCount == 0 || status.PartitionsWithoutPrimary > 0 {
		return fmt.Errorf("%d of %d partitions have no primary", status.PartitionsWithoutPrimary, status.PartitionCount)
	}
	return nil
}
