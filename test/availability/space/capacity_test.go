package space

import (
	"context"
	"crypto/rand"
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

const smallBytes = 256 << 20

// startWithSmallDisk gives the first node a file system of smallBytes, and the others one of factor times that.
func startWithSmallDisk(t *testing.T, shape devcluster.Shape, factor int) *harness.Cluster {
	t.Parallel()
	return harness.Start(t, harness.Options{Shape: shape, Configure: func(spec *devcluster.Spec) {
		if spec.Role != devcluster.RoleNode {
			return
		}
		size := smallBytes
		if spec.Index > 0 {
			size *= factor
		}
		testutil.RequireNoError(t, os.MkdirAll(spec.DataDirectory, 0o700))
		harness.RequireFeature(t, "tmpfs", syscall.Mount("tmpfs", spec.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", size)))
		t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(spec.DataDirectory, syscall.MNT_DETACH)) })
	}})
}

func measureFileSystem(t *testing.T, node *harness.Process) (totalBytes, freeBytes int64) {
	var usage syscall.Statfs_t
	testutil.RequireNoError(t, syscall.Statfs(node.DataDirectory, &usage))
	return int64(usage.Blocks) * usage.Bsize, int64(usage.Bavail) * usage.Bsize
}

// With equal replica counts, the small disk would be full at 54% of all space. The WAL and the merges of such small
// disks take too large a part for a limit of 80%.
func TestUnequalDisksTakeWritesUpTo70Percent(t *testing.T) {
	cluster := startWithSmallDisk(t, devcluster.Shape{NodeCount: 4, PartitionCount: 56}, 2)
	waitForReplicaCount(cluster, cluster.ListNodes()[0], 23, 25)
	database, value := cluster.NewClient(), make([]byte, 128<<10)
	for index, usedBytes := 0, int64(0); usedBytes < 7*smallBytes*70/100; index++ {
		rand.Read(value)
		ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
		_, err := database.Put(ctx, fmt.Sprint("key-", index), "value", value)
		cancel()
		if err != nil {
			t.Fatalf("a put failed at %d%% of all space: %v", usedBytes*100/(7*smallBytes), err)
		}
		usedBytes = 0
		for _, node := range cluster.ListNodes() {
			totalBytes, freeBytes := measureFileSystem(t, node)
			usedBytes += totalBytes - freeBytes
		}
	}
}

// One disk has a third of the size of the four others. Another program then fills it.
func TestReplicasFollowDiskSizeAndLeaveFilledDisk(t *testing.T) {
	cluster := startWithSmallDisk(t, devcluster.Shape{PartitionCount: 26}, 3)
	small := cluster.ListNodes()[0]
	waitForReplicaCount(cluster, small, 5, 7)
	load := cluster.StartLoad(verify.Options{KeyCount: 64})
	load.WaitForProgress()
	_, freeBytes := measureFileSystem(t, small)
	path := filepath.Join(small.DataDirectory, "other")
	testutil.RequireNoError(t, os.WriteFile(path, make([]byte, freeBytes-smallBytes/100), 0o600))
	waitForReplicaCount(cluster, small, 0, 4)
	testutil.RequireNoError(t, os.Remove(path))
	load.WaitForProgress()
	load.Check()
}
