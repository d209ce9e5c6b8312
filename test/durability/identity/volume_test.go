package identity_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestServiceResumesAfterUnmountedVolumesReturn(t *testing.T) {
	c := startCluster(t, 3)
	storeIDs, unmounted := c.listStoreIDs(), c.nodes[:2]
	c.restartOnDirectories(unmounted, c.restartOnDirectories(unmounted, nil))
	c.requireStores(storeIDs)
	c.waitUntilRedundant()
	c.requireItems()
	c.writeItems("afterwards")
}

func TestManagerResumesAfterUnmountedVolumesReturn(t *testing.T) {
	c := startCluster(t, 3)
	memberIDs, unmounted := c.listMemberIDs(), c.managers[:2]
	c.Kill(unmounted...)
	volumes := []string{c.swapDirectory(unmounted[0], ""), c.swapDirectory(unmounted[1], "")}
	// A leader that has not noticed the second exit yet may replace the first member, which is harmless.
	c.WaitUntil(waitTimeout, "the manager has no leader", func() error {
		if page, err := c.managers[2].FetchPage("/readyz"); err == nil || !strings.Contains(page, "no leader") {
			return errors.Join(fmt.Errorf("the remaining member answers %q", page), err)
		}
		return nil
	})
	c.StartProcesses(unmounted...)
	c.waitForLog(c.managers[2], "a majority of the members has lost its log", func() {})
	c.Kill(unmounted...)
	for index, member := range unmounted {
		c.swapDirectory(member, volumes[index])
	}
	c.StartProcesses(unmounted...)
	c.waitUntilRedundant()
	if actual := c.listMemberIDs(); !maps.Equal(actual, memberIDs) {
		t.Fatalf("the members have the IDs %v, expected %v", actual, memberIDs)
	}
	c.requireItems()
}

// waitForStoreList waits until every node's directory has a store list that names exactly the stores in storeMaps,
// and that needs no majority of an earlier list.
func (c *testCluster) waitForStoreList(storeMaps ...map[string]string) {
	c.t.Helper()
	const checksumBytes = 8
	var storeIDs []string
	for _, storeMap := range storeMaps {
		storeIDs = slices.AppendSeq(storeIDs, maps.Values(storeMap))
	}
	slices.Sort(storeIDs)
	c.WaitUntil(waitTimeout, "every node has the current store list", func() error {
		for _, node := range c.nodes {
			data, err := os.ReadFile(filepath.Join(node.BackingDirectory, "cluster-stores"))
			if err != nil {
				return err
			}
			list := &wire.StoreList{}
			testutil.RequireNoError(c.t, list.UnmarshalVT(data[:len(data)-checksumBytes]))
			var listedIDs []string
			for _, store := range list.Stores {
				listedIDs = append(listedIDs, fmt.Sprintf("%016x", store.StoreId))
			}
			if !slices.Equal(listedIDs, storeIDs) || len(list.QuorumSets) > 0 {
				return fmt.Errorf("%s has the list {%v}, expected the stores %v", node, list, storeIDs)
			}
		}
		return nil
	})
}

func TestIntactVolumesSurviveManagerRebuild(t *testing.T) {
	c := startCluster(t, 3)
	storeIDs := c.listStoreIDs()
	volumes := c.restartOnDirectories(c.nodes, nil)
	c.waitForStoreList(storeIDs, c.listStoreIDs())
	c.restartOnDirectories(c.nodes, volumes)
	c.waitForStoreList(storeIDs)
	c.Kill(c.managers...)
	for _, member := range c.managers {
		c.WipeData(member)
	}
	c.StartProcesses(c.managers...)
	c.WaitUntil(waitTimeout, "the manager is rebuilt", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*callTimeout)
		defer cancel()
		_, err := c.RunCommand(ctx, "manager", "rebuild", "--yes")
		for _, node := range c.nodes {
			if _, statErr := os.Stat(filepath.Join(node.BackingDirectory, "store-"+storeIDs[node.Name])); statErr != nil {
				t.Fatalf("the intact store of %s is deleted: %v", node, statErr)
			}
		}
		return err
	})
	c.waitUntilRedundant()
	c.requireStores(storeIDs)
	c.requireItems()
}

// Repairs move every vote to the directories below the mount points, which take writes. The volumes then hide them.
func TestReplacedVolumesNeverServeTheirObsoleteHistory(t *testing.T) {
	c := startCluster(t, 3)
	var volumes []string
	for index := range c.nodes {
		volumes = append(volumes, c.restartOnDirectories(c.nodes[index:index+1], nil)...)
		c.waitUntilRedundant()
	}
	c.writeItems("below the mount points")
	hidden := c.restartOnDirectories(c.nodes, volumes)
	for index := range partitionCount {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout/4)
		item, err := c.client.Get(ctx, fmt.Sprint("below the mount points", index), "")
		cancel()
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrDeadlineExceeded) {
			t.Fatalf("a read from the obsolete volumes returned %v and error %v", item, err)
		}
	}
	if remedy := c.DescribePartition(0).Remedy; !strings.Contains(remedy, "mount point") {
		t.Errorf("the remedy %q does not name the hidden directories", remedy)
	}
	volumes = c.restartOnDirectories(c.nodes, hidden)
	c.requireItems()

	// A single volume rejoins through repairs.
	c.waitUntilRedundant()
	c.restartOnDirectories(c.nodes[:1], volumes)
	c.waitUntilRedundant()
	c.requireItems()
}

// corruptWAL damages the first batch of the WAL at path, which later batches prove to have been synced.
func (c *testCluster) corruptWAL(path string) {
	c.t.Helper()
	segments, err := filepath.Glob(filepath.Join(path, "store-*", "wal", "*.wal"))
	testutil.RequireNoError(c.t, err)
	c.FlipBit(segments[0], 20)
}

func TestQuarantinedStoreIsKeptUntilFullRedundancy(t *testing.T) {
	for _, fault := range []string{"old", "corrupt"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, 5)
			faultTarget, absent := c.nodes[0], c.nodes[1]
			storeID, snapshot := c.listStoreIDs()[faultTarget.Name], c.copyDirectory(faultTarget)
			c.writeBeyondCopies()
			c.Kill(faultTarget, absent)
			if fault == "old" {
				c.RollBackData(faultTarget, snapshot)
			} else {
				c.corruptWAL(faultTarget.BackingDirectory)
			}
			c.StartProcesses(faultTarget)
			c.waitForOtherStore(faultTarget, storeID)
			c.WaitForStatus(waitTimeout, "the node is rebuilt", func(status *keelsonv1.GetStatusResponse) bool {
				return status.CopiesTotal >= uint64(status.PartitionCount)
			})
			// A deletion would follow within two heartbeats.
			time.Sleep(3 * time.Second)
			quarantined := filepath.Join(faultTarget.BackingDirectory, "store-"+storeID)
			if _, err := os.Stat(quarantined); err != nil {
				t.Fatalf("the quarantined store is gone while a voter is down: %v", err)
			}
			c.StartProcesses(absent)
			c.WaitUntil(waitTimeout, "the quarantined store is deleted", func() error {
				if stores := listStoreDirectories(t, faultTarget.BackingDirectory); len(stores) != 1 || stores[0] == quarantined {
					return fmt.Errorf("the directory has the stores %v", stores)
				}
				return nil
			})
			c.requireItems()
		})
	}
}

// The only copy is in a store with a corrupt WAL, and the last writes are not in its applied data yet.
func TestForcedRecoveryUsesQuarantinedStore(t *testing.T) {
	c := startCluster(t, 3)
	holder, storeIDs := c.nodes[0], c.listStoreIDs()
	for index := range partitionCount {
		request := &keelsonv1.MovePrimaryRequest{Partition: uint32(index), Node: holder.Name}
		harness.CallAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.MovePrimary, request)
	}
	c.writeItems("last")
	c.Kill(c.nodes...)
	c.corruptWAL(holder.BackingDirectory)
	c.WipeData(c.nodes[1])
	c.WipeData(c.nodes[2])
	c.StartProcesses(c.nodes...)
	for _, node := range c.nodes {
		c.waitForOtherStore(node, storeIDs[node.Name])
	}
	var entries []*keelsonv1.QuarantineInfo
	c.WaitUntil(waitTimeout, "the store is listed partition by partition", func() error {
		response, err := harness.TryAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		entries = slices.DeleteFunc(response.GetEntries(), func(entry *keelsonv1.QuarantineInfo) bool { return entry.Table == "" })
		if len(entries) != partitionCount {
			return errors.Join(fmt.Errorf("the entries are %v", entries), err)
		}
		return nil
	})
	for _, entry := range entries {
		request := &keelsonv1.ForceRecoverRequest{Partition: entry.Partition, Source: entry.Id, Confirm: true}
		c.WaitUntil(waitTimeout, "the recovery starts", func() error {
			if c.DescribePartition(int(entry.Partition)).RecoveryCount > 0 {
				return nil
			}
			response, err := harness.TryAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.ForceRecover, request)
			return errors.Join(fmt.Errorf("the response is {%v}", response), err)
		})
	}
	c.requireItems()
	c.waitUntilRedundant()
	if stores := listStoreDirectories(t, holder.BackingDirectory); len(stores) != 2 {
		t.Fatalf("the directory has the stores %v; expected that only the operator deletes the source", stores)
	}
	c.WaitUntil(waitTimeout, "the operator deletes the store", func() error {
		_, err := harness.TryAdmin(c.Cluster, keelsonv1connect.AdminServiceClient.DeleteQuarantine, &keelsonv1.DeleteQuarantineRequest{Id: entries[0].Id})
		if stores := listStoreDirectories(t, holder.BackingDirectory); len(stores) != 1 {
			return errors.Join(fmt.Errorf("the directory has the stores %v", stores), err)
		}
		return nil
	})
}
