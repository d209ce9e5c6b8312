package nodes

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// UnprovenRestartTimeout is the duration of a wire.RestartWait. The process measures it, so it overlaps the election of
// the manager and survives a new leader.
const UnprovenRestartTimeout = 20 * time.Second

// loadRestartWait follows the copy of n's record.
func loadRestartWait(n *view.Node) {
	if wait := n.Record.RestartWait; wait == nil || wait.Incarnation != n.Record.Incarnation {
		// A release before 0.4.0 has registered the process.
		n.Record.RestartWait = &wire.RestartWait{
			Incarnation: n.Record.Incarnation, RequiredDuration: int64(UnprovenRestartTimeout),
		}
	}
	n.CommittedContactDuration = n.Record.RestartWait.ContactDuration
	n.ContactDuration = time.Duration(n.CommittedContactDuration)
}

// advanceRestartWait handles an admitted heartbeat while the record still names the previous process.
func advanceRestartWait(n *view.Node, heartbeat *wire.Heartbeat, hasStoppedCleanly bool) {
	r := n.Record
	if heartbeat.Incarnation != r.Incarnation || r.RestartWait == nil {
		r.RestartWait = makeRestartWait(n, heartbeat, hasStoppedCleanly)
		n.CommittedContactDuration, n.ContactDuration = 0, 0
	}
	n.ContactDuration = max(n.ContactDuration, time.Duration(heartbeat.ManagerContactDuration))
	r.RestartWait.ContactDuration = min(int64(n.ContactDuration), r.RestartWait.RequiredDuration)
}

// makeRestartWait returns the wait of a new process. After an exact restart, or one that meets a complete mark, it continues that
// of the previous one. A SealedWait can shorten it for one partition.
func makeRestartWait(n *view.Node, heartbeat *wire.Heartbeat, hasStoppedCleanly bool) *wire.RestartWait {
	r, previous := n.Record, n.Record.RestartWait
	wait := &wire.RestartWait{Incarnation: heartbeat.Incarnation, RequiredDuration: int64(UnprovenRestartTimeout)}
	if r.StoreId == heartbeat.StoreId {
		wait.EarlierContactDuration = previous.GetEarlierContactDuration() + previous.GetContactDuration()
		if n.HasCompleteMark || hasStoppedCleanly || slices.Contains(heartbeat.MarkedIncarnations, r.Incarnation) {
			wait.RequiredDuration = previous.GetRequiredDuration() - previous.GetContactDuration()
		}
	} else if heartbeat.ClusterId == 0 {
		wait.RequiredDuration = 0 // A new store has acknowledged nothing.
	}
	return wait
}

// takeRestartProgress returns the wait of n if it has advanced since it was last committed, and otherwise nil.
func takeRestartProgress(n *view.Node) *wire.RestartWait {
	wait := n.Record.RestartWait
	if wait.GetContactDuration() <= n.CommittedContactDuration {
		return nil
	}
	n.CommittedContactDuration = wait.ContactDuration
	return proto.CloneOf(wait)
}
