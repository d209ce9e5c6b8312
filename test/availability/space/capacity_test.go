package space

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

func waitForReplicaCount(cluster *harness.Cluster, node *harness.Process, lowest, highest uint32) {
	cluster.WaitUntil(3*time.Minute, fmt.Sprintf("%s has %d to %d replicas", node.Name, lowest, highest), func() error {
		response, err := harness.TryAdmin(cluster, keelsonv1connect.AdminServiceClient.ListNodes, &keelsonv1.ListNodesRequest{})
		for _, info := range response.GetNodes() {
			if info.Name == node.Name && info.ReplicaCount >= lowest && info.ReplicaCount <= highest {
				return nil
			}
		}
		return fmt.Errorf("the nodes are %v (error: %w)", response.GetNodes(), err)
	})
}

// One disk has a third of the size of the four others. Another program then fills it.
func TestReplicasFollowDiskSizeAndLeaveFilledDisk(t *testing.T) {
	t.Parallel()
	const smallBytes = 256 << 20
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{PartitionCount: 26}, Configure: func(spec *devcluster.Spec) {
		if spec.Role != devcluster.RoleNode {
			return
		}
		options := fmt.Sprint("size=", smallBytes*(1+2*min(spec.Index, 1)))
		testutil.RequireNoError(t, os.MkdirAll(spec.DataDirectory, 0o700))
		harness.RequireFeature(t, "tmpfs", syscall.Mount("tmpfs", spec.DataDirectory, "tmpfs", 0, options))
		t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(spec.DataDirectory, syscall.MNT_DETACH)) })
	}})
	small := cluster.ListNodes()[0]
	waitForReplicaCount(cluster, small, 5, 7)
	load := cluster.StartLoad(verify.Options{KeyCount: 64})
	load.WaitForProgress()
	var usage syscall.Statfs_t
	testutil.RequireNoError(t, syscall.Statfs(small.DataDirectory, &usage))
	path := filepath.Join(small.DataDirectory, "other")
	testutil.RequireNoError(t, os.WriteFile(path, make([]byte, int64(usage.Bavail)*usage.Bsize-smallBytes/100), 0o600))
	waitForReplicaCount(cluster, small, 0, 4)
	testutil.RequireNoError(t, os.Remove(path))
	load.WaitForProgress()
	load.Check()
}
