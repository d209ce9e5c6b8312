package leader

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/recovery"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// saveStoreList accepts nil.
func (n *fakeNode) saveStoreList(list *wire.StoreList) {
	if !n.dropsStoreLists && list.GetVersion().Compare(n.heartbeat.StoreListVersion) > 0 {
		n.storeList = proto.CloneOf(list)
		n.heartbeat.StoreListVersion = n.storeList.Version
		n.cluster.sendHeartbeat(n)
	}
}

func (n *fakeNode) makeMembershipReport(commands *wire.ReplicaCommands) *wire.MembershipReport {
	if !commands.MembershipRequested {
		return nil
	}
	return &wire.MembershipReport{StoreList: proto.CloneOf(n.storeList), ListAbsent: n.storeList == nil && !n.hasDamagedList}
}

// continueRebuild waits until the running nodes have answered, and returns the blockers of request.
func (c *fakeCluster) continueRebuild(request *keelsonv1.ContinueRebuildRequest, missing ...*fakeNode) []string {
	c.t.Helper()
	c.runFor(recovery.RegistrationTimeout + time.Second)
	request.Generation = fmt.Sprintf("%x", uint64(c.leader.term.GetGeneration()))
	for _, n := range missing {
		request.MissingNodes = append(request.MissingNodes, n.heartbeat.Name)
	}
	response := &keelsonv1.ContinueRebuildResponse{}
	c.invokeMethod("ContinueRebuild", request, response)
	return response.Blockers
}

// continueWithout ends a rebuild's wait for missing, even if they are a majority.
func (c *fakeCluster) continueWithout(missing ...*fakeNode) {
	c.t.Helper()
	if blockers := c.continueRebuild(&keelsonv1.ContinueRebuildRequest{AllowMinority: true}, missing...); len(blockers) > 0 {
		c.t.Fatalf("the rebuild still waits: %q", blockers)
	}
}
