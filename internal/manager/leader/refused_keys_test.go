package leader

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeCertificate(nameHash, keyHash uint64) *wire.ServerCertificate {
	return &wire.ServerCertificate{NameHash: nameHash, KeyHash: keyHash}
}

// killNodeWithCertificate gives each node its own certificate, and kills the one whose hashes are 1.
func (c *fakeCluster) killNodeWithCertificate() {
	for index, n := range c.nodes {
		n.heartbeat.Certificate = makeCertificate(uint64(index+1), uint64(index+1))
	}
	c.runFor(2 * time.Second)
	c.killNodes(c.nodes[0])
	c.runUntilAvailable()
}

func (c *fakeCluster) removeNodeWithCertificate() {
	c.killNodeWithCertificate()
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: c.nodes[0].heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
}

func (c *fakeCluster) requireRefusedKeys(description string, expected ...uint64) {
	c.t.Helper()
	c.runFor(5 * time.Second)
	if keyHashes := c.nodes[1].storeList.GetRefusedKeyHashes(); !slices.Equal(keyHashes, expected) {
		c.t.Fatalf("%s, the refused keys are %v, expected %v", description, keyHashes, expected)
	}
}

func TestKeyOfRemovedNodeIsRefusedOnceNoOtherServerMayUseIt(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	c.removeNodeWithCertificate()
	c.requireRefusedKeys("without the members' certificates")
	member, otherNode := makeCertificate(9, 9), c.nodes[2].heartbeat
	conflicts := map[string]*wire.ServerCertificate{"an unknown": nil, "the same name in its": makeCertificate(1, 7), "the same key in its": makeCertificate(7, 1)}
	for description, certificate := range conflicts {
		c.leader.SetMemberCertificates([]*wire.ServerCertificate{member, certificate})
		c.requireRefusedKeys("beside a member with " + description + " certificate")
	}
	for description, certificate := range conflicts {
		otherNode.Certificate = certificate
		c.runFor(2 * time.Second)
		c.leader.SetMemberCertificates([]*wire.ServerCertificate{member})
		c.requireRefusedKeys("beside a node with " + description + " certificate")
	}
	otherNode.Certificate = makeCertificate(3, 3)
	c.requireRefusedKeys("beside other certificates", 1)
	c.replaceLeader()
	c.requireRefusedKeys("after a leader change", 1)
	c.rebuildManager(1)
	c.requireRefusedKeys("after a rebuild", 1)
}

func TestNoKeyIsRefusedBelowClusterVersion6(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{ClusterVersion: id.ClusterVersion5})
	c.leader.SetMemberCertificates([]*wire.ServerCertificate{makeCertificate(9, 9)})
	c.removeNodeWithCertificate()
	c.requireRefusedKeys("at cluster version 5")
}

func TestKeyOfRemovedNodeIsRefusedAfterEarlyRejoin(t *testing.T) {
	for newKeyHash, expected := range map[uint64][]uint64{8: {1}, 1: nil} {
		c := startCluster(t, 4, 4, 1, view.Options{})
		c.removeNodeWithCertificate()
		c.nodes[0].heartbeat.Certificate = makeCertificate(1, newKeyHash)
		c.wipeNode(c.nodes[0])
		c.startNodes(c.nodes[0])
		c.runFor(2 * time.Second)
		c.rebuildManager(1)
		c.leader.SetMemberCertificates([]*wire.ServerCertificate{makeCertificate(9, 9)})
		c.requireRefusedKeys(fmt.Sprint("after a rejoin with the key ", newKeyHash), expected...)
	}
}

func TestKeyOfNodeMissingSinceRebuildIsRefused(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	c.killNodeWithCertificate()
	c.rebuildManager(1)
	c.continueWithout(c.nodes[0])
	c.leader.SetMemberCertificates([]*wire.ServerCertificate{makeCertificate(9, 9)})
	c.runFor(time.Minute)
	c.runUntilAvailable()
	c.requireRefusedKeys("before the removal")
	response := &keelsonv1.RemoveNodeResponse{}
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: c.nodes[0].heartbeat.Name}, response)
	testutil.RequireValue(t, "the warning", response.Warning, "")
	c.requireRefusedKeys("after the removal", 1)
}

func TestRebuildRefusesNoKeyThatMissingNodeSharesWithRemovedOne(t *testing.T) {
	c := startCluster(t, 5, 4, 1, view.Options{})
	c.removeNodeWithCertificate()
	missing, members := c.nodes[2], []*wire.ServerCertificate{makeCertificate(9, 9)}
	missing.heartbeat.Certificate = makeCertificate(1, 1)
	c.runFor(2 * time.Second)
	c.leader.SetMemberCertificates(members)
	c.requireRefusedKeys("before the rebuild")
	c.killNodes(missing)
	c.rebuildManager(1)
	c.leader.SetMemberCertificates(members)
	c.continueWithout(missing)
	c.requireRefusedKeys("after the rebuild")
	c.runFor(time.Minute)
	c.requireRefusedKeys("after the replacement of its replicas")
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: missing.heartbeat.Name}, &keelsonv1.RemoveNodeResponse{})
	c.requireRefusedKeys("after the removal of both nodes", 1)
}

func TestRemovalOfNodeWithUnknownKeySaysThatItStaysValid(t *testing.T) {
	c := startCluster(t, 4, 4, 1, view.Options{})
	c.leader.SetMemberCertificates([]*wire.ServerCertificate{makeCertificate(9, 9)})
	c.killNodes(c.nodes[0])
	c.runFor(2 * time.Second)
	response := &keelsonv1.RemoveNodeResponse{}
	c.invokeMethod("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: c.nodes[0].heartbeat.Name}, response)
	if !strings.Contains(response.Warning, "stays valid") {
		t.Errorf("the response is {%v}, expected a warning", response)
	}
}
