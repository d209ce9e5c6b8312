package devcluster

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// InitCluster does what "keelson cluster init" does, if the directory has never held a cluster. WaitReady calls it.
// A reopened directory is not initialized again, because empty data directories then mean lost data.
func (c *Cluster) InitCluster(ctx context.Context, options ...client.Option) error {
	connected, err := client.New(c.ListEndpoints(), options...)
	if err != nil {
		return err
	}
	defer connected.Close()
	stored, _, err := readLayout(c.options.Directory)
	if err != nil || !stored.InitPending {
		return err
	}
	if err := c.pollUntilSuccess(ctx, func(ctx context.Context) error { return requestInit(ctx, connected.GetAdmin()) }); err != nil {
		return err
	}
	stored.InitPending = false
	return writeJSON(filepath.Join(c.options.Directory, layoutFileName), stored)
}

// requestInit creates the cluster only if the status asks for that.
func requestInit(ctx context.Context, admin client.Admin) error {
	status, err := admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	switch {
	case err != nil:
		return err
	case status.InitRequired:
		_, err = admin.InitCluster(ctx, &keelsonv1.InitClusterRequest{})
		return err
	case status.ClusterId == "":
		return fmt.Errorf("the cluster does not exist: %q", status.Warnings)
	default:
		return nil
	}
}
