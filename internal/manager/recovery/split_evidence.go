package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A manager records a split before it creates a child or deletes the parent. So a child's replica or tombstone proves that
// all its ancestors are split, and a parent's tombstone that the parent is. A SPLIT entry in a log proves nothing: the
// parent is then recovered, and its primary reports the split. The numbers of a range rise across its splits, so a later
// configuration of an ancestor shows that a forced recovery or a rollback has lost the split. The proof is then void.

// SplitResolver reconciles the replicas of partitions that are no leaves with the tables' leaves.
type SplitResolver struct {
	term   *view.Term
	work   *view.WorkQueue
	lists  *view.StoreLists
	nodes  *view.NodeSet
	tables *view.TableSet
	sender *view.Sender

	// held has the responses that are not resolved yet, by table and index.
	held map[*view.Table]map[uint32][]view.Answer
	// hasNews is true if a response was added since the last resolution.
	hasNews bool
}

func NewSplitResolver(
	term *view.Term, work *view.WorkQueue, lists *view.StoreLists, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender,
) *SplitResolver {
	return &SplitResolver{
		term: term, work: work, lists: lists, nodes: nodeSet, tables: tables, sender: sender,
		held: map[*view.Table]map[uint32][]view.Answer{},
	}
}

// AddResponse takes an element of an inventory, or an ABSENT response, of any partition. ResolveNewEvidence follows.
func (sr *SplitResolver) AddResponse(n *view.Node, response *wire.ReplicaResponse) {
	partition := id.Partition(response.Partition)
	t, index := sr.tables.ByID[partition.GetTable()], partition.GetIndex()
	if t == nil {
		return
	}
	isLeaf, isSplit := t.Leaves.Has(index), t.Leaves.IsSplit(index)
	isRebuilding := t.IsDiscovered && t.VoterlessCount > 0
	isParentTombstone := response.Tombstone && response.Configuration.GetSplit() != nil
	if isLeaf && !isParentTombstone && (!isRebuilding || response.Configuration.GetOrigin() == nil) {
		return
	}
	if !isLeaf && (response.Quarantine != nil) != (n.ListQuarantinedReplicas()[partition] != nil) {
		n.Inventory = view.Inventory{IsReceived: n.Inventory.IsReceived}
		if response.Quarantine != nil && n.Quarantine.Store == n.Condition.Store {
			// The replica leaves its parent's list now, and a forced recovery from it must find it before that inventory.
			recordQuarantinedReplica(n, response)
		}
	}
	if isSplit && (response.Tombstone || response.Quarantine != nil || response.ReplicaId == 0) {
		if parent := t.Parents[index]; parent != nil {
			parent.RemoveReplica(n.ID, response)
		}
		if !isRebuilding {
			return
		}
	}
	if sr.held[t] == nil {
		sr.held[t] = map[uint32][]view.Answer{}
	}
	answers := slices.DeleteFunc(sr.held[t][index], func(s view.Answer) bool { return s.Node == n.ID })
	if response.Quarantine == nil && response.ReplicaId != 0 {
		m := state.Member{Node: n.ID, Store: n.Condition.Store, Replica: id.Replica(response.ReplicaId)}
		answers = append(answers, view.Answer{Member: m, Response: response})
	}
	sr.held[t][index], sr.hasNews, t.HasSplitEvidence = answers, true, true
}

// ResolveNewEvidence is ResolveEvidence if there is a new response.
func (sr *SplitResolver) ResolveNewEvidence() {
	if sr.hasNews {
		sr.ResolveEvidence()
	}
}

// ResolveEvidence does nothing while a rebuild waits for nodes, since any of them may show that a split was lost.
func (sr *SplitResolver) ResolveEvidence() {
	if !sr.lists.IsRebuildWaiting() && !sr.term.IsOutdated {
		sr.resolveTables()
	}
}

func (sr *SplitResolver) resolveTables() {
	sr.hasNews = false
	maps.DeleteFunc(sr.held, func(t *view.Table, _ map[uint32][]view.Answer) bool { return t.IsDropped })
	for _, t := range sr.tables.All {
		held := sr.held[t]
		if held == nil {
			continue
		}
		indexes := slices.Sorted(maps.Keys(held))
		for _, step := range []func(*view.Table, view.Answer){sr.recordProvenSplit, sr.recordReplica, sr.adoptOrigin} {
			for _, index := range indexes {
				for _, answer := range held[index] {
					step(t, answer)
				}
			}
		}
		for _, index := range indexes {
			if held[index] = slices.DeleteFunc(held[index], func(s view.Answer) bool { return !sr.keepsDescendant(t, s) }); len(held[index]) == 0 {
				delete(held, index)
			}
		}
		if t.HasSplitEvidence = len(held) > 0; !t.HasSplitEvidence {
			delete(sr.held, t)
		}
	}
}

// proof is what one response shows: the partition index was split, at number or before.
type proof struct {
	index  uint32
	number id.ConfigurationNumber
	// split is nil if the response does not describe it.
	split *wire.Split
}

func findProof(t *view.Table, response *wire.ReplicaResponse) (found proof, exists bool) {
	index, configuration := id.Partition(response.Partition).GetIndex(), response.Configuration
	if response.Tombstone && configuration.GetSplit() != nil {
		found, exists = proof{index: index, split: configuration.Split}, true
	} else {
		found.index, exists = t.Leaves.GetLayout().GetParent(index)
		found.split = configuration.GetOrigin()
		// The tombstone of a quarantined replica has no origin, because that split may have been lost.
		exists = exists && (found.split != nil || !response.Tombstone)
	}
	found.number = id.ConfigurationNumber(cmp.Or(found.split.GetNumber(), max(configuration.GetNumber(), response.Promised)))
	if len(found.split.GetVoters()) == 0 {
		found.split = nil
	}
	return found, exists && t.Leaves.GetLayout().CanSplit(found.index)
}

// findCover returns the leaf that is the partition index or its ancestor, or nil if index is split.
func findCover(t *view.Table, index uint32) *view.Partition {
	if _, slot, exists := t.Leaves.FindCover(index); exists {
		return t.Partitions[slot]
	}
	return nil
}

// isVoid reports whether the partition of shown or an ancestor of it has continued without that split.
func (sr *SplitResolver) isVoid(t *view.Table, shown proof) bool {
	isLater := func(s view.Answer) bool {
		configuration := s.Response.Configuration
		isFinal := configuration.GetSplit() == nil && len(configuration.GetOldVoters()) == 0
		return isFinal && configuration.GetNumber() > uint64(shown.number) || configuration.GetOrigin().GetNumber() > uint64(shown.number)
	}
	for index, exists := shown.index, true; exists; index, exists = t.Leaves.GetLayout().GetParent(index) {
		p := t.FindLeaf(index)
		if sr.lists.Recoveries[t.GetPartitionID(index)].GetNumber() > uint64(shown.number) || slices.ContainsFunc(sr.held[t][index], isLater) ||
			p != nil && (p.Incarnation != 0 && p.Number > shown.number || p.Task != nil && slices.ContainsFunc(p.Task.InventoryResponses, isLater)) {
			return true
		}
	}
	return false
}

func (sr *SplitResolver) recordProvenSplit(t *view.Table, answer view.Answer) {
	shown, exists := findProof(t, answer.Response)
	p := findCover(t, shown.index)
	if !exists || p == nil {
		return
	}
	// This generation has recorded its own splits, unless this Leader is superseded or the manager was rolled back.
	sr.term.CheckPromise(p, id.ConfigurationNumber(answer.Response.Promised))
	if !t.IsDiscovered || shown.number.GetGeneration() >= sr.term.GetGeneration() || sr.isVoid(t, shown) {
		return
	}
	var answers []view.Answer
	if p.Task != nil {
		answers = p.Task.InventoryResponses
	}
	for _, m := range p.ListMembers() {
		sr.nodes.GetNode(m.Node).Inventory.NextTime = sr.term.Now
	}
	for _, leaf := range sr.tables.ReplaceByDescendants(p, &wire.ParentRecord{Partition: uint64(t.GetPartitionID(shown.index))}) {
		sr.work.GetTask(leaf)
	}
	for _, s := range answers {
		sr.recordReplica(t, s)
	}
}

// recordReplica passes a response to the leaf or the parent to which it belongs.
func (sr *SplitResolver) recordReplica(t *view.Table, answer view.Answer) {
	index, response := id.Partition(answer.Response.Partition).GetIndex(), answer.Response
	if p := t.FindLeaf(index); p != nil && len(p.Voters) == 0 && t.IsDiscovered {
		recordInventoryResponse(sr.work, p, answer.Member, response)
	} else if t.Leaves.IsSplit(index) && !response.Tombstone {
		replica := view.MakeParentReplica(answer.Member, response.Configuration)
		replica.Response = response
		t.GetParent(index).AddReplica(replica)
		for _, leaf := range t.ListLeavesBelow(index) {
			if len(leaf.Voters) == 0 {
				// This node may complete the quorum of a child that no node has a replica of.
				sr.work.GetTask(leaf)
				sr.work.MarkDirty(leaf)
			}
		}
		if response.Configuration.GetSplit() != nil {
			sr.tables.RestoreParentForks(t, id.Partition(response.Partition), response.Configuration.Forks)
		}
	}
}

// adoptOrigin records the split that a response describes if a child of it has no replica that would tell it.
func (sr *SplitResolver) adoptOrigin(t *view.Table, answer view.Answer) {
	shown, exists := findProof(t, answer.Response)
	if !exists || shown.split == nil || !t.Leaves.IsSplit(shown.index) || t.Parents[shown.index] != nil && t.Parents[shown.index].Record.Split != nil {
		return
	}
	for _, index := range t.Leaves.GetLayout().GetChildren(shown.index) {
		if p := t.FindLeaf(index); p != nil && len(p.Voters) == 0 && len(sr.work.GetTask(p).InventoryResponses) == 0 && !sr.isVoid(t, shown) {
			record := t.GetParent(shown.index).Record
			sr.tables.WriteParent(t, &wire.ParentRecord{Partition: record.Partition, Split: shown.split, Forks: record.Forks})
			// The SEAL that creates the child waits for the record.
			sr.tables.WriteRecord(p, p.PartitionRecord)
		}
	}
}

// keepsDescendant reports whether answer describes a descendant of a leaf, and is still needed. It quarantines that replica
// once the leaf has been finalized without the split.
func (sr *SplitResolver) keepsDescendant(t *view.Table, answer view.Answer) bool {
	partition := id.Partition(answer.Response.Partition)
	p := findCover(t, partition.GetIndex())
	if p == nil || p.ID == partition || !sr.nodes.IsReachable(answer.Member) {
		return false
	}
	shown, exists := findProof(t, answer.Response)
	if !exists {
		return false
	}
	if p.Incarnation == 0 || p.Number <= shown.number || p.Sequence > sr.term.Commands.AppliedSequence {
		return true
	}
	if !answer.Response.Tombstone {
		command := split.MakeAbandonCommand(p)
		command.Partition, command.ReplicaId = uint64(partition), uint64(answer.Replica)
		sr.sender.QueueCommand(sr.nodes.GetNode(answer.Node), command)
	}
	return !answer.Response.Tombstone
}
