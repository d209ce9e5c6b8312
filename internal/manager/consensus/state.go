package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// memberState is the identity, the time and the applied state of a member, which all of its parts share.
type memberState struct {
	config      Config
	now         time.Duration
	startTime   time.Duration
	id          uint64
	incarnation uint64
	err         error
	raft        *raft.RawNode
	// group is nil until the member holds a snapshot.
	group      *wire.Group
	membership *wire.Membership
	applied    uint64
	// leaderTerm is not 0 between StartLeading and StopLeading.
	leaderTerm uint64
	// leaderStartTime is the time of the latest StartLeading.
	leaderStartTime time.Duration
	tickCount       int
	// check is nil once the log has been compared with its high-water marks.
	check *diskCheck
	// hasJoinedLeader is true once this process has known a leader.
	hasJoinedLeader bool
}

func (s *memberState) isCoordinator() bool { return s.config.Address == slices.Min(s.config.Peers) }

func (s *memberState) hasLeader() bool { return s.raft.BasicStatus().Lead != raft.None }

func (s *memberState) getMatchIndex(memberID uint64) (index uint64) {
	s.raft.WithProgress(func(visited uint64, _ raft.ProgressType, progress tracker.Progress) {
		if visited == memberID {
			index = progress.Match
		}
	})
	return index
}

// GetError returns the reason why the member has stopped, or nil.
func (s *memberState) GetError() error { return s.err }

// GetGroup returns nil until the member holds a snapshot.
func (s *memberState) GetGroup() *wire.Group { return s.group }

func (s *memberState) stopWithError(err error) {
	if s.err == nil {
		s.err = err
	}
}

func (s *memberState) discardDisk(format string, arguments ...any) {
	s.stopWithError(fmt.Errorf("%w: %s", ErrDiskInvalid, fmt.Sprintf(format, arguments...)))
}

// ListAddresses returns the addresses of the members.
func (s *memberState) ListAddresses() []string { return listSlotAddresses(s.membership) }

func (s *memberState) checkOwnRetirement(membership *wire.Membership) {
	switch {
	case !slices.Contains(membership.GetRetiredIds(), s.id):
	case findSlot(membership, s.config.Address) != nil:
		s.discardDisk("its member ID %x has been replaced", s.id)
	default:
		s.stopWithError(fmt.Errorf("%w: address %s, member ID %x", ErrRemoved, s.config.Address, s.id))
	}
}

// listOtherMembers returns the addresses of the other members, or of the configured peers if there is no group.
func (s *memberState) listOtherMembers() []string {
	addresses := s.ListAddresses()
	if s.group == nil {
		addresses = slices.Clone(s.config.Peers)
	}
	return slices.DeleteFunc(addresses, func(address string) bool { return address == s.config.Address })
}
