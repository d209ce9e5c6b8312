package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startPairedPrimary creates a table whose only partition has its primary on node 0, and its other voter on node 2.
func (c *testCluster) startPairedPrimary(tableID id.Table) *Primary {
	table, voters := &wire.Table{Id: uint64(tableID), PartitionCount: 1, ReplicaCount: 2}, c.listMembers([]int{0, 2})
	partitionID := id.MakePartition(tableID, 0)
	sendCommand := func(index int, command *wire.ReplicaCommand) {
		command.Partition, command.ReplicaId, command.Number = uint64(partitionID), c.nodes[index].member.ReplicaId, uint64(c.number)
		c.nodes[index].host.HandleCommand(command)
		c.runUntilIdle()
	}
	for _, index := range []int{0, 2} {
		initial := &wire.Configuration{Number: uint64(id.InitialNumber), NewVoters: voters, Table: table}
		sendCommand(index, &wire.ReplicaCommand{Type: wire.CommandType_COMMAND_TYPE_SEAL, Configuration: initial})
	}
	sendCommand(0, &wire.ReplicaCommand{
		Type: wire.CommandType_COMMAND_TYPE_PROMOTE, Source: voters[0], LastNumber: uint64(id.InitialNumber), LastIndex: 1,
		Configuration: &wire.Configuration{OldVoters: voters, NewVoters: voters, Table: table},
	})
	primary, _ := c.nodes[0].host.FindPrimary(partitionID)
	return primary
}

func TestPrimariesWithoutQuorumBlockNoOtherAndHaveBoundedMemory(t *testing.T) {
	t.Run("cut off", func(t *testing.T) {
		testPrimariesWithoutQuorum(t, func(n *testNode, isFaulty bool) { n.isCutOff = isFaulty })
	})
	t.Run("stalled disk", func(t *testing.T) {
		testPrimariesWithoutQuorum(t, func(n *testNode, isFaulty bool) { n.isSyncBlocked = isFaulty })
	})
}

func testPrimariesWithoutQuorum(t *testing.T, setFault func(n *testNode, isFaulty bool)) {
	const limitBytes, entryBytes = 64 << 10, 16 << 10
	c := newTestCluster(t)
	host := c.nodes[0].host
	host.config.UnappliedBytes = limitBytes
	var paired []*Primary
	for index := range id.Table(16) {
		paired = append(paired, c.startPairedPrimary(2+index))
	}
	setFault(c.nodes[2], true)
	var code wire.Code
	for range 10 {
		for _, primary := range paired {
			if code, _ := primary.CheckCapacity(); code == wire.Code_CODE_OK {
				var batch partition.Batch
				batch.Put(keys.AppendKeyPrefix(nil, primary.GetID().GetTable(), "key", keys.KindItem), make([]byte, entryBytes))
				primary.Propose(batch, nil)
			}
		}
		code, _ = c.nodes[0].getPrimary().CheckCapacity()
		c.advanceTime(time.Second)
		host.AssertInvariants()
	}
	testutil.RequireValue(t, "the code of a write to the partition with a quorum", code, wire.Code_CODE_OK)
	if host.unappliedBytes <= limitBytes || host.unappliedBytes > limitBytes+2*entryBytes {
		t.Fatalf("unappliedBytes is %d, expected about one entry above %d", host.unappliedBytes, limitBytes)
	}
	setFault(c.nodes[2], false)
	c.advanceTime(5 * time.Second)
	testutil.RequireValue(t, "the bytes of isolated primaries", host.isolated.unappliedBytes, 0)
}
