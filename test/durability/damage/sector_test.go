package damage_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestUnreadableIdentityAndIncarnationsCostNoStore(t *testing.T) {
	for _, pattern := range []string{"identity.json", "incarnations"} {
		t.Run(pattern, func(t *testing.T) {
			f := startFixture(t, 3, 2, true)
			node := f.ListNodes()[0]
			f.Kill(node)
			path, _ := findLargestFile(t, node, pattern)
			testutil.RequireNoError(t, node.Disk.FailSector(path, 0))
			f.StartProcesses(node)
			f.requireKeysOn(node)
			f.WaitUntilHealthy()
			f.requireSameStores()
		})
	}
}

func TestUnreadableSectorOfWALIsRepaired(t *testing.T) {
	f := startFixture(t, 3, 2, true)
	node, member := f.ListNodes()[0], f.ListManagers()[0]
	f.Kill(node, member)
	for _, server := range []*harness.Process{node, member} {
		testutil.RequireNoError(t, server.Disk.FailSector(slices.Min(server.ListStoreFiles("*.wal")), 0))
	}
	f.StartProcesses(node, member)
	f.WaitForLogText(waitTimeout, node, harness.StoreQuarantineLogText)
	f.WaitForLogText(waitTimeout, member, "quarantining the log")
	f.WaitUntilHealthy()
	f.requireKeysOn(node)
}

func TestRangeThatWasUnreadableEverywhereIsServedAgain(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			f := startFixture(t, nodeCount, 1, true)
			const key = 0
			nodes := f.ListNodes()
			for _, node := range nodes {
				f.waitForFlush(node)
			}
			f.Kill(nodes...)
			for _, node := range nodes {
				for _, position := range locateItem(node, key) {
					testutil.RequireNoError(t, node.Disk.FailSector(position.path, position.offset))
				}
			}
			f.StartProcesses(nodes...)
			waitForRefusal := func() {
				f.WaitUntil(waitTimeout, "a read reports that no replica has the range", func() error {
					if err := f.readItem(t.Context(), key, damagedItem); !errors.Is(err, client.ErrDataLoss) {
						return errors.Join(errors.New("the read has another result"), err)
					}
					return nil
				})
			}
			waitForRefusal()
			for _, node := range nodes {
				f.waitForFlush(node)
			}
			f.Kill(nodes...)
			f.StartProcesses(nodes...)
			waitForRefusal()
			nodes[0].Disk.RestoreSectors()
			f.requireKeys()
			for _, node := range nodes {
				f.waitForMetric(node, "keelson_replicas_damaged", isZero)
			}
			f.requireSameStores()
		})
	}
}

// quarantineUnreadableStores restarts nodes with a failing sector in each WAL.
func (f *fixture) quarantineUnreadableStores(nodes ...*harness.Process) {
	f.Kill(nodes...)
	for _, node := range nodes {
		testutil.RequireNoError(f.t, node.Disk.FailSector(slices.Min(node.ListStoreFiles("*.wal")), 0))
	}
	f.StartProcesses(nodes...)
	for _, node := range nodes {
		f.WaitForLogText(waitTimeout, node, harness.StoreQuarantineLogText)
	}
}

func TestStoreServesAgainOnceItsWALReads(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " replicas"), func(t *testing.T) {
			f := startFixture(t, nodeCount, 1, true)
			f.quarantineUnreadableStores(f.ListNodes()...)
			for _, node := range f.ListNodes() {
				node.Disk.RestoreSectors()
			}
			f.requireKeys()
		})
	}
}

func TestStoreServesAgainAfterItsSuccessorHasReplicas(t *testing.T) {
	f := startFixture(t, 1, 1, true)
	node := f.ListNodes()[0]
	f.quarantineUnreadableStores(node)
	f.WaitUntil(waitTimeout, "the new store takes a put", func() error {
		_, _ = f.store.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: "later", PartitionCount: 1, ReplicaCount: 1})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.store.SelectTable("later").Put(ctx, "key", "", nil)
		return err
	})
	node.Disk.RestoreSectors()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	knownbug.ExpectFailure(t, f.readItem(ctx, 0, 0))
	f.runCommand("partition", "force-recover", "0", "--source", node.Name+":store-"+f.storeIDs[node.Name], "--yes")
	f.requireKeys()
}
