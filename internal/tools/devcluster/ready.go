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

// WaitReady waits until every node is up and every partition has a primary, and then writes cluster.json. It fails
// with the end of a process's log if that process is not running.
func (c *Cluster) WaitReady(ctx context.Context) error {
	connected, err := client.New(c.ListEndpoints(), c.options.ClientOptions...)
	if err != nil {
		return err
	}
	defer connected.Close()
	for {
		for _, process := range c.ListProcesses() {
			if !process.IsRunning() {
				return fmt.Errorf("%s is not running; end of %s:\n%s", process.Name, process.LogPath, process.ReadLogTail(logTailLineCount))
			}
		}
		err := c.checkReady(ctx, connected)
		if err == nil {
			return c.WriteClusterFile()
		}
		if !wait.Sleep(ctx, readyPollInterval) {
			return fmt.Errorf("cluster in %s is not ready: %w: %w", c.options.Directory, err, ctx.Err())
		}
	}
}

func (c *Cluster) checkReady(ctx context.Context, connected *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, readyCheckTimeout)
	defer cancel()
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
