// Package space_test checks on real processes that a disk without inodes or quota is treated as a full disk.
package space_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const attemptTimeout = 5 * time.Second

var singlePartition = devcluster.Shape{NodeCount: 3, PartitionCount: 1}

func TestMain(m *testing.M) { harness.Main(m) }

// startWithFewInodes gives each server a file system of its own, with 1,000 inodes.
func startWithFewInodes(t *testing.T) *harness.Cluster {
	t.Parallel()
	return harness.Start(t, harness.Options{Shape: singlePartition, Configure: func(spec *devcluster.Spec) {
		testutil.RequireNoError(t, os.MkdirAll(spec.DataDirectory, 0o700))
		harness.RequireFeature(t, "tmpfs", syscall.Mount("tmpfs", spec.DataDirectory, "tmpfs", 0, "size=256m,nr_inodes=1000"))
		t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(spec.DataDirectory, syscall.MNT_DETACH)) })
	}})
}

// takeAllInodes acts as another program on the file systems of processes. It returns a function that frees the inodes.
func takeAllInodes(t *testing.T, processes []*harness.Process) (freeInodes func()) {
	var paths []string
	for _, process := range processes {
		for {
			path := filepath.Join(process.BackingDirectory, fmt.Sprint("other-", len(paths)))
			err := os.WriteFile(path, nil, 0o600)
			if errors.Is(err, syscall.ENOSPC) {
				break
			}
			testutil.RequireNoError(t, err)
			paths = append(paths, path)
		}
	}
	return func() {
		for _, path := range paths {
			testutil.RequireNoError(t, os.Remove(path))
		}
	}
}

func runAttempt(t *testing.T, attempt func(ctx context.Context) error) error {
	ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
	defer cancel()
	return attempt(ctx)
}

func putLargeItem(t *testing.T, store *client.Client, key string) error {
	value := make([]byte, 512<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It cannot fail.
	return runAttempt(t, func(ctx context.Context) error {
		_, err := store.Put(ctx, key, "", value)
		return err
	})
}

func waitForCall(t *testing.T, cluster *harness.Cluster, description string, call func(ctx context.Context) error) {
	t.Helper()
	cluster.WaitUntil(harness.RecoveryTimeout, description, func() error { return runAttempt(t, call) })
}

func waitForRefusal(t *testing.T, cluster *harness.Cluster, store *client.Client) {
	t.Helper()
	cluster.WaitUntil(harness.RecoveryTimeout, "a put is refused", func() error {
		if err := putLargeItem(t, store, "large"); !errors.Is(err, client.ErrResourceExhausted) {
			return errors.Join(fmt.Errorf("expected %w", client.ErrResourceExhausted), err)
		}
		return nil
	})
}

// checkFullDisks requires the behavior of full disks after fillDisks, and a recovery after the function that it returns.
func checkFullDisks(t *testing.T, cluster *harness.Cluster, fillDisks func() (freeSpace func())) {
	store, expected := cluster.NewClient(), []byte("in-transit")
	_, err := store.Put(t.Context(), "early", "", expected)
	testutil.RequireNoError(t, err)
	freeSpace := fillDisks()
	waitForRefusal(t, cluster, store)
	getItem := func(ctx context.Context) error {
		item, err := store.Get(ctx, "early", "")
		if err == nil && !bytes.Equal(item.Value, expected) {
			t.Fatalf("the item has the value %q, expected %q", item.Value, expected)
		}
		return err
	}
	waitForCall(t, cluster, "a get succeeds", getItem)
	primary := cluster.FindPrimary(0)
	cluster.Kill(primary)
	waitForCall(t, cluster, "a get succeeds after a failover", getItem)
	cluster.StartProcesses(primary)
	cluster.Restart(cluster.ListNodes()...)
	waitForCall(t, cluster, "a get succeeds after a restart of all nodes", getItem)
	waitForCall(t, cluster, "a delete succeeds", func(ctx context.Context) error { return store.Delete(ctx, "large", "") })
	freeSpace()
	cluster.WaitUntil(harness.RecoveryTimeout, "a put succeeds", func() error { return putLargeItem(t, store, "late") })
	cluster.WaitUntilHealthy()
}

func TestNodesWithoutInodesServeReadsAndFailOver(t *testing.T) {
	cluster := startWithFewInodes(t)
	checkFullDisks(t, cluster, func() func() { return takeAllInodes(t, cluster.ListNodes()) })
}

func TestNodesWithoutQuotaServeReadsAndFailOver(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	setExceeded := func(isExceeded bool) {
		for _, node := range cluster.ListNodes() {
			node.Disk.SetQuotaExceeded(isExceeded)
		}
	}
	checkFullDisks(t, cluster, func() func() {
		setExceeded(true)
		return func() { setExceeded(false) }
	})
}

func TestWritesBeyondQuotaLeaveBallastForFailovers(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	store := cluster.NewClient()
	waitForCall(t, cluster, "a put succeeds", func(context.Context) error { return putLargeItem(t, store, "early") })
	for _, node := range cluster.ListNodes() {
		node.Disk.SetQuotaExceeded(true)
	}
	waitForRefusal(t, cluster, store)
	isAllocated := func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	}
	for _, node := range cluster.ListNodes() {
		if !slices.ContainsFunc(node.ListDataFiles("BALLAST-[0-9]"), isAllocated) {
			t.Errorf("%s has no ballast left", node)
		}
	}
}

func TestManagerWithoutInodesStartsNewSegment(t *testing.T) {
	cluster := startWithFewInodes(t)
	admin, members := cluster.NewClient().GetAdmin(), cluster.ListManagers()
	takeAllInodes(t, members)
	hasNewSegment := func(member *harness.Process) bool {
		return len(member.ListDataFiles("*.wal"))+len(member.ListDataFiles("*.spare")) > 1
	}
	// Each call costs a page of the log.
	for !hasNewSegment(members[0]) || !hasNewSegment(members[1]) || !hasNewSegment(members[2]) {
		waitForCall(t, cluster, "a node is drained and undrained", func(ctx context.Context) error {
			_, drainErr := admin.DrainNode(ctx, &keelsonv1.DrainNodeRequest{Node: "node-0", KeepReplicas: true})
			_, undrainErr := admin.UndrainNode(ctx, &keelsonv1.UndrainNodeRequest{Node: "node-0"})
			return errors.Join(drainErr, undrainErr)
		})
	}
	cluster.Restart(members...)
	cluster.WaitUntilHealthy()
}

func TestManagerWithoutQuotaRestartsAndRecovers(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: singlePartition, DiskFaults: true})
	members := cluster.ListManagers()
	cluster.Kill(members[0])
	// The member tries to replace this file at its start.
	testutil.RequireNoError(t, os.Remove(filepath.Join(members[0].BackingDirectory, "identity-copy.json")))
	members[0].Disk.SetQuotaExceeded(true)
	cluster.StartProcesses(members[0])
	cluster.WaitUntil(harness.RecoveryTimeout, "the member has started twice", func() error {
		if count := bytes.Count(members[0].ReadLog(), []byte("manager member started")); count != 2 {
			return fmt.Errorf("it has started %d times", count)
		}
		return nil
	})
	members[0].Disk.SetQuotaExceeded(false)
	cluster.Kill(members[1])
	_, err := cluster.NewClient().GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: "later", PartitionCount: 1})
	testutil.RequireNoError(t, err)
}
