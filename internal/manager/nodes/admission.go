package nodes

import (
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// ClaimDelay is the time for which a process must contradict a node's record, while the recorded process is
	// silent, before it is believed. It exceeds the heartbeat interval.
	ClaimDelay = 1500 * time.Millisecond
	// unconfirmedClaimDelay replaces ClaimDelay for a process on another machine if the failure detector has not
	// declared the recorded one dead. A leader that hears no admitted node declares none dead.
	unconfirmedClaimDelay = 5 * time.Second
	// movedNodeDelay is the time for which a rebuilt manager, which has no high-water marks, leaves a name to the
	// original of a directory that may be a copy.
	movedNodeDelay = UnprovenRestartTimeout
	// duplicateEvidenceCount heartbeats of the recorded process during a claim show that two machines have one name.
	// Fewer may be delayed messages.
	duplicateEvidenceCount = 4
	// maxClaimCount bounds the claims of one node. The oldest is dropped first.
	maxClaimCount = 8
)

var admitted = Decision{Admission: wire.Admission_ADMISSION_ADMITTED}

// Admitter decides which process may run under a node's name.
type Admitter struct {
	term  *view.Term
	nodes *view.NodeSet

	// isStoreAwaited reports whether a manager rebuild waits for a store.
	isStoreAwaited func(store uint64) bool
}

func NewAdmitter(term *view.Term, nodeSet *view.NodeSet, isStoreAwaited func(store uint64) bool) *Admitter {
	return &Admitter{term: term, nodes: nodeSet, isStoreAwaited: isStoreAwaited}
}

// Decision is the answer to one process. It is never recorded, because another directory may have the same store ID.
type Decision struct {
	Admission wire.Admission
	Reason    string
}

func makeVerdict(admission wire.Admission, format string, arguments ...any) Decision {
	return Decision{admission, fmt.Sprintf(format, arguments...)}
}

// trackClaim returns the claim of the sender against the record of n, and starts one if necessary.
func (ad *Admitter) trackClaim(n *view.Node, heartbeat *wire.Heartbeat) *view.Claim {
	if index := slices.IndexFunc(n.Claims, func(c *view.Claim) bool { return c.Incarnation == heartbeat.Incarnation }); index >= 0 {
		return n.Claims[index]
	}
	started := &view.Claim{Incarnation: heartbeat.Incarnation, Since: ad.term.Now, Mark: n.Record.HighWaterMark}
	n.Claims = append(n.Claims[max(0, len(n.Claims)+1-maxClaimCount):], started)
	return started
}

// isContradicted reports whether the recorded process of n has certainly run at the same time as the claimant.
func isContradicted(c *view.Claim, n *view.Node) bool {
	return c.RegisteredHeartbeatCount >= duplicateEvidenceCount && n.HeartbeatTime > c.Since+ClaimDelay
}

// isClaimConfirmed reports whether the sender has repeated its heartbeat while the recorded process stayed silent. A
// single delayed message never is.
func (ad *Admitter) isClaimConfirmed(n *view.Node, c *view.Claim, heartbeat *wire.Heartbeat) bool {
	silence := ad.term.Now - max(c.Since, n.HeartbeatTime)
	if heartbeat.Address != n.Record.Address && !n.Record.Down {
		return silence >= unconfirmedClaimDelay
	}
	return silence >= ClaimDelay
}

// DecideAdmission changes no record, so a refused process and a delayed heartbeat have no effect on the cluster.
func (ad *Admitter) DecideAdmission(heartbeat *wire.Heartbeat) Decision {
	decided := ad.decideProcess(heartbeat)
	if decided != admitted {
		return decided
	}
	if n := ad.nodes.GetNode(id.Node(heartbeat.NodeId)); missedSuspicion(n, heartbeat) || isSuperseded(n, heartbeat) {
		return makeVerdict(wire.Admission_ADMISSION_RESTART_REQUIRED, "a copy of the data directory has run in its place")
	}
	return admitted
}

func (ad *Admitter) decideProcess(heartbeat *wire.Heartbeat) Decision {
	switch {
	case heartbeat.ClusterId != 0 && heartbeat.ClusterId != ad.term.State.Identity.ClusterID:
		return makeVerdict(wire.Admission_ADMISSION_REFUSED,
			"the data directory belongs to cluster %016x, but the manager serves cluster %016x",
			heartbeat.ClusterId, ad.term.State.Identity.ClusterID)
	case heartbeat.Name == "" || heartbeat.NodeId == 0 || heartbeat.StoreId == 0 || heartbeat.Incarnation == 0:
		return makeVerdict(wire.Admission_ADMISSION_REFUSED,
			"the heartbeat lacks a name, a node ID, a store ID or an incarnation")
	case id.Generation(heartbeat.Generation) > ad.term.GetGeneration():
		ad.term.HighestGeneration = max(ad.term.HighestGeneration, id.Generation(heartbeat.Generation))
		return Decision{Admission: wire.Admission_ADMISSION_PENDING}
	}
	n := ad.nodes.GetNode(id.Node(heartbeat.NodeId))
	r := n.Record
	isKnownStore := r.StoreId == heartbeat.StoreId || slices.Contains(r.PreviousStores, heartbeat.StoreId)
	switch {
	case r.Removed && (isKnownStore || r.StoreId == 0 && heartbeat.ClusterId != 0):
		return makeVerdict(wire.Admission_ADMISSION_REFUSED,
			"node %q was removed from the cluster; it can join again with an empty data directory", heartbeat.Name)
	case r.StoreId == heartbeat.StoreId && r.Incarnation == heartbeat.Incarnation:
		return admitted
	case n.IsRegistered():
		if decided := ad.decideClaim(n, heartbeat); decided != admitted {
			return decided
		}
	case heartbeat.Moved && !heartbeat.Active && ad.term.Now < ad.trackClaim(n, heartbeat).Since+movedNodeDelay:
		return makeVerdict(wire.Admission_ADMISSION_PENDING,
			"the data directory was last used at another address and may be a copy; "+
				"the rebuilt manager waits %v for the original", movedNodeDelay)
	}
	return ad.decideAddress(n, heartbeat)
}

// decideClaim decides about a process other than the recorded one of a registered node.
func (ad *Admitter) decideClaim(n *view.Node, heartbeat *wire.Heartbeat) Decision {
	c := ad.trackClaim(n, heartbeat)
	r := n.Record
	// A process that was admitted before the recorded one either has exited, and its heartbeat was delayed, or still
	// runs, and the heartbeat of the recorded one was. Its old positions say nothing about its directory.
	mayBeDelayed := heartbeat.Active || slices.Contains(r.EarlierIncarnations, heartbeat.Incarnation) || mayPrecedeStart(n, heartbeat)
	isAtHome := isActiveAddress(n, heartbeat.Address)
	isSuccessor := slices.Contains(heartbeat.QuarantinedStoreIds, r.StoreId) &&
		!slices.Contains(r.PreviousStores, heartbeat.StoreId)
	lag := explainLag(n, heartbeat, c)
	// A second process at one address is a successor, or its heartbeats were delayed. Only a copy can run beside the
	// recorded one, on a machine that resolves the address differently.
	mayBothRun := heartbeat.Address != r.Address || heartbeat.Suspected
	isOutdated := mayBeOutdated(n, heartbeat)
	mayDisplace := mayBothRun && !heartbeat.Suspected && lag == "" && !hasQuarantinedLongerWAL(n, heartbeat) &&
		(!isOutdated || ad.isVoteNeeded(n, id.Store(heartbeat.StoreId))) &&
		ad.countVotes(n, heartbeat.StoreId) > ad.countVotes(n, r.StoreId)
	// A failover would wait as long for the sender's replicas in doubt, and counts from the same moment.
	mustAwaitVoters := isOutdated && max(ad.term.Now-c.Since,
		time.Duration(heartbeat.ManagerContactDuration)) < UnprovenRestartTimeout
	switch {
	case mayDisplace && mustAwaitVoters && !ad.isClaimConfirmed(n, c, heartbeat):
		return makeVerdict(wire.Admission_ADMISSION_PENDING,
			"the data directory may be an outdated copy of that of the running node %q; "+
				"it takes over the name only if a quorum still needs its vote after %v", heartbeat.Name, UnprovenRestartTimeout)
	case mayDisplace && ad.term.Now >= c.Since+ClaimDelay:
		return admitted
	case mayBothRun && isContradicted(c, n),
		mayBothRun && heartbeat.Active && ad.countVotes(n, heartbeat.StoreId) < ad.countVotes(n, r.StoreId) && !r.Down:
		return makeVerdict(wire.Admission_ADMISSION_REFUSED,
			"the name %q belongs to the running node at %s, whose store %016x votes in %d partitions",
			heartbeat.Name, r.Address, r.StoreId, ad.countVotes(n, r.StoreId))
	case (lag != "" || isSuccessor) && !isAtHome && mayHaveBeenActive(n) && (!r.Down || !n.Condition.IsExpired) &&
		ad.term.Now < n.HeartbeatTime+ad.term.Options.ReplaceDelay:
		// The original may be down only briefly. Its replicas would not be replaced any earlier either.
		return makeVerdict(wire.Admission_ADMISSION_PENDING,
			"the data directory is an outdated copy of that of node %q, which ran at another address; "+
				"it takes over the name only when that node has been down for %v", heartbeat.Name, ad.term.Options.ReplaceDelay)
	case (mayBeDelayed || heartbeat.Suspected || !isAtHome || heartbeat.StoreId != r.StoreId && !isSuccessor && lag == "") &&
		!ad.isClaimConfirmed(n, c, heartbeat):
		return Decision{Admission: wire.Admission_ADMISSION_PENDING}
	case lag != "":
		return Decision{wire.Admission_ADMISSION_STORE_QUARANTINED, lag}
	default:
		return admitted
	}
}

// mayPrecedeStart reports whether heartbeat may be from a dead predecessor of the recorded process of n, which explainLag
// detects only after that process's activation, and only if the predecessor's directory records one. Its admission would
// force a restart; see isSuperseded. A clock that has been set back costs a live sender at most ClaimDelay.
func mayPrecedeStart(n *view.Node, heartbeat *wire.Heartbeat) bool {
	precedesFirstActivation := len(heartbeat.ActivatedIncarnations) == 0 && n.FindHistory(heartbeat.StoreId).GetIncarnation() != 0
	return heartbeat.StoreId == n.Record.StoreId && (precedesFirstActivation || !n.IsActive && heartbeat.Clock.GetWallTime() < n.HeartbeatWallTime)
}

// decideAddress refuses a process that advertises the address of another running node.
func (ad *Admitter) decideAddress(n *view.Node, heartbeat *wire.Heartbeat) Decision {
	if heartbeat.Address == n.Record.Address {
		return admitted
	}
	for _, owner := range ad.nodes.All {
		if owner == n || !owner.IsRegistered() || owner.Record.Down || owner.Record.Address != heartbeat.Address {
			continue
		}
		c := ad.trackClaim(owner, heartbeat)
		if isContradicted(c, owner) {
			return makeVerdict(wire.Admission_ADMISSION_REFUSED,
				"the advertised address %s belongs to the running node %q", heartbeat.Address, owner.GetName())
		}
		if !ad.isClaimConfirmed(owner, c, heartbeat) {
			return Decision{Admission: wire.Admission_ADMISSION_PENDING}
		}
	}
	return admitted
}

// countVotes returns the number of partitions in which a store of n is a voter. While a manager rebuild waits for
// nodes, the voters are unknown, and a store on the list that it waits for has one vote.
func (ad *Admitter) countVotes(n *view.Node, store uint64) int {
	if ad.isStoreAwaited(store) {
		return 1
	}
	count := 0
	for _, p := range n.Partitions {
		if p.HasVoter(n.ID, id.Store(store)) {
			count++
		}
	}
	return count
}

// isVoteNeeded reports whether a partition in which a store of n votes has no reachable quorum.
func (ad *Admitter) isVoteNeeded(n *view.Node, store id.Store) bool {
	return slices.ContainsFunc(n.Partitions,
		func(p *view.Partition) bool { return p.HasVoter(n.ID, store) && !p.HasQuorum(ad.nodes.IsReachable) })
}
