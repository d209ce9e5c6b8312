package devcluster

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

const (
	readyPollInterval = 20 * time.Millisecond
	logTailLineCount  = 10
)

// WaitReady waits until every partition has a primary, and then writes cluster.json. It fails with the end of a
// process's log if that process is not running.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for {
		for _, process := range c.ListProcesses() {
			if !process.IsRunning() {
				return fmt.Errorf("%s is not running; end of %s:\n%s", process.Name, process.LogPath, process.ReadLogTail(logTailLineCount))
			}
		}
		err := c.checkReady(ctx)
		if err == nil {
			return c.WriteClusterFile()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("cluster in %s is not ready: %w: %w", c.options.Directory, err, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
}

func (c *Cluster) checkReady(ctx context.Context) error {
	for _, node := range c.ListProcesses(RoleNode) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+"/readyz", nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		_ = response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s answers /readyz with %s", node.Name, response.Status)
		}
	}
	return nil
}
