package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// sender builds the member's messages, and sends large ones in fragments.
type sender struct {
	*memberState
	peers    *peerTable
	log      *raftLog
	election *election
	// warnings is the latest argument of SetWarnings.
	warnings []string
	// certificate is that of SetCertificate.
	certificate *wire.ServerCertificate
}

func (s *sender) newMessage() *wire.ConsensusMessage {
	message := &wire.ConsensusMessage{
		Address: s.config.Address, MemberId: s.id, Group: s.group, HighWaterMarks: s.log.listHighWaterMarks(),
		NodesReachable: s.election.nodesReachable, Warnings: s.warnings, Certificate: s.certificate, Zone: s.config.Zone,
		LogStalled: s.log.isStalled(), WriteDuration: int64(s.log.getWriteDuration()), SilentAddresses: s.peers.silentAddresses,
		ClusterVersion: uint32(s.GetClusterVersion()), MaxClusterVersion: uint32(id.NewestClusterVersion),
	}
	if status := s.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		message.LeaderTerm = status.GetTerm()
	}
	return message
}

func (s *sender) sendRaftMessage(message *raftpb.Message) {
	to := s.peers.findPeer(message.GetTo())
	if to == nil {
		return
	}
	fragments := splitIntoFragments(mustGet(proto.Marshal(message)))
	if message.GetType() == raftpb.MsgSnap {
		to.snapshotDeadline = s.now + snapshotTimeout + time.Duration(len(fragments))*fragmentTimeout
		to.queue = nil
	}
	switch {
	case len(fragments) == 1:
		s.sendFragment(to, fragments[0])
	case len(to.queue) == 0:
		to.queue = fragments
		s.sendQueuedFragments(to)
	}
}

func (s *sender) sendFragment(to *peer, fragment *wire.Fragment) bool {
	message := s.newTimedMessage(to)
	message.Raft = fragment
	return s.config.Network.SendConsensus(to.address, message)
}

func (s *sender) sendQueuedFragments(to *peer) {
	for len(to.queue) > 0 && s.sendFragment(to, to.queue[0]) {
		to.queue = to.queue[1:]
	}
	if len(to.queue) == 0 {
		to.queue = nil
	}
}

func (s *sender) continueTransfers() {
	for _, slot := range s.membership.Slots {
		to := s.peers.ensurePeer(slot.Address)
		s.sendQueuedFragments(to)
		if to.snapshotDeadline != 0 && s.now >= to.snapshotDeadline {
			to.snapshotDeadline = 0
			// Raft ignores this if the snapshot has been acknowledged.
			s.raft.ReportSnapshot(slot.MemberId, raft.SnapshotFailure)
		}
	}
}

func (s *sender) requestStatus(address string) {
	message := s.newMessage()
	message.StatusRequest = &wire.StatusRequest{Incarnation: s.incarnation, Time: int64(s.now)}
	s.config.Network.SendConsensus(address, message)
}
