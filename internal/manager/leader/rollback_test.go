package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/manager/promotion"
	"github.com/dilworth-freight/keelson/internal/manager/reconfigure"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A replica with the manager's latest fork continues its history, so only a rollback of the manager explains its promise.
func TestHigherPromiseNeedsRebuildOnlyInSameHistory(t *testing.T) {
	for name, hasFork := range map[string]bool{"same history": true, "lost history": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, 3, 1, view.Options{})
			voters := c.listVoters(0)
			c.rebootWithLeader(voters[0], voters[1:]...)
			c.requireWaitEnd(20 * time.Second)
			c.runFor(time.Second)
			c.replaceLeader()
			c.runFor(time.Second)
			p := c.getPartition(0)
			promised, configuration := p.Number+1000, &wire.Configuration{}
			if hasFork {
				configuration.Forks = []*wire.Fork{{Number: uint64(p.Number), Id: 1}}
			}
			c.sendResponse(voters[1], &wire.ReplicaResponse{
				Type: wire.ResponseType_RESPONSE_TYPE_REFUSED, Partition: uint64(p.ID), Promised: uint64(promised), Configuration: configuration,
			})
			c.runFor(time.Second)
			testutil.RequireValue(t, "rebuild_required", c.getStatus().RebuildRequired, hasFork)
			testutil.RequireValue(t, "whether the number is above the promise", p.Number > promised, !hasFork)
		})
	}
}

func TestForcedRecoveryIsRefusedBeforeVersionsRepeat(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	p, voters := c.getPartition(0), c.listVoters(0)
	c.killNodes(voters[1:]...)
	c.runFor(time.Second)
	firstCount := uint32(p.Number.GetGeneration()>>id.NonceBits) * 64
	p.RecoveryCount = firstCount + 62
	c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{}, &keelsonv1.ForceRecoverResponse{})
	p.RecoveryCount++
	requireText(t, c.invokeMethod("ForceRecover", &keelsonv1.ForceRecoverRequest{Confirm: true}, nil).Message, "has had 63 forced recoveries")
}

// Bit 63 of a stored version marks an item that expires.
func TestForcedRecoveriesKeepVersionsBelowBit63(t *testing.T) {
	const epoch, rebuildCount = partition.VersionEpochLimit - 1, 34
	c := startCluster(t, 3, 3, 1, view.Options{})
	settings := &keelsonv1.TableSettings{Origin: &keelsonv1.TableOrigin{VersionEpoch: epoch}}
	c.invokeMethod("CreateTable", &keelsonv1.CreateTableRequest{Name: "restored", PartitionCount: 1, Settings: settings}, &keelsonv1.CreateTableResponse{})
	c.runUntilAvailable()
	for nonce := range uint64(rebuildCount) {
		c.rebuildManager(nonce)
		c.runFor(5 * time.Second)
	}
	c.killNodes(c.nodes[1:]...)
	c.runFor(time.Second)
	p, request := c.leader.tables.FindTable("restored").Partitions[0], &keelsonv1.ForceRecoverRequest{Table: "restored", Confirm: true}
	p.RecoveryCount = 1<<15 - epoch - 2
	requireText(t, c.invokeMethod("ForceRecover", request, nil).Message, "no versions left")
	p.RecoveryCount = 0
	c.invokeMethod("ForceRecover", request, &keelsonv1.ForceRecoverResponse{})
	if p.RecoveryCount == 0 || epoch+p.RecoveryCount >= 1<<15 {
		t.Fatalf("the recovery count is %d, expected 1 to %d", p.RecoveryCount, 1<<15-epoch-1)
	}
}

// Each window of partitions starts its wait when the previous one has held its slots for a second.
func TestSkipTakesNoSecondSlot(t *testing.T) {
	c := startCluster(t, 3, 3, 3*reconfigure.MinWindowCapacity, view.Options{})
	c.rebootWithLeader(c.nodes[0], c.nodes[1:]...)
	elapsed := c.runUntil(20*time.Second, "every partition waits for the holder", func() bool {
		return !slices.ContainsFunc(c.getPartition(0).Table.Partitions, func(p *view.Partition) bool { return !promotion.IsAwaitingHolders(p) })
	})
	if elapsed > 3*time.Second {
		t.Fatalf("the last partition began its wait after %v, expected at most 3s", elapsed)
	}
}
