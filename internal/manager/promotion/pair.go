package promotion

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	"github.com/dilworth-freight/keelson/internal/manager/placement"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	"github.com/dilworth-freight/keelson/internal/manager/view"
)

// The source and the primary of a promotion are chosen together: the primary must be able to continue the source's log,
// and any link between two nodes can be cut. A pair that has failed is tried again only after all others.

// maxSourceFailureCount primaries that have failed with one source, which may be one of them, show that the source is
// cut off. After one failure, that primary is as likely to be the cause.
const maxSourceFailureCount = 2

// Selector chooses a promotion from the answers to SEAL, and decides how long it waits for further ones.
type Selector struct {
	term     *view.Term
	work     *view.WorkQueue
	nodes    *view.NodeSet
	tables   *view.TableSet
	sender   *view.Sender
	registry *nodes.Registry
}

func NewSelector(
	term *view.Term, work *view.WorkQueue, nodeSet *view.NodeSet, tables *view.TableSet, sender *view.Sender,
	registry *nodes.Registry,
) *Selector {
	return &Selector{
		term: term, work: work, nodes: nodeSet, tables: tables, sender: sender, registry: registry,
	}
}

// Pair is a possible promotion. source is primary, or has a more advanced log.
type Pair struct {
	Source, Primary *view.Answer
	// IsVerified is false if a voter that the operator has not removed may hold committed entries that Source lacks.
	IsVerified bool
	// Wait has ended, unless the attempt is a forced recovery.
	Wait Wait
}

// PairChoice is the result of ChoosePair.
type PairChoice struct {
	// pair is zero if no promotion is possible now.
	Pair
	// HasSource is true if any log covers a read quorum.
	HasSource bool
	// Delay is the wait of the source that is permitted first, among those that are not permitted yet. Its Holders are
	// those of the most advanced of them, delayedSource.
	Delay         Wait
	delayedSource *view.Answer
}

func (se *Selector) ChoosePair(p *view.Partition, a *view.Attempt) (choice PairChoice) {
	var interim Pair
	for index := range a.Answers {
		source := &a.Answers[index]
		if !se.isUsableLog(p, source) || !p.HasQuorum(MatchCovered(a, source)) {
			continue
		}
		choice.HasSource = true
		// In a forced recovery the operator has accepted the loss, and no term of the recovered configuration has
		// begun.
		wait := se.decideSourceWait(p, a, source, p.Voters, p.GetJointVoters())
		isVerified := a.Reason == view.ReasonRecover || len(wait.Holders) == 0
		if !isVerified && se.term.Now < wait.Deadline {
			choice.addDelayedSource(source, wait)
			continue
		}
		choice.Pair = se.improvePair(p, a, choice.Pair, Pair{source, nil, isVerified, wait}, p.GetNewVoters())
		if p.IsJoint {
			interim = se.improvePair(p, a, interim, Pair{source, nil, isVerified, wait}, p.Voters)
		}
	}
	// A joint change cannot fall back to the old voters, and all new ones may be behind the retained log. An outgoing voter
	// then serves until they have their copies. Its term is never finalized.
	if choice.Primary == nil && !choice.IsDelayed() && !se.HasUnpromotableVoter(p, a) {
		choice.Pair = interim
	}
	return choice
}

// improvePair returns best, or a better pair that has the source of candidate and one of members as its primary.
func (se *Selector) improvePair(p *view.Partition, a *view.Attempt, best, candidate Pair, members []state.Member) Pair {
	for _, m := range members {
		candidate.Primary = view.FindAnswer(a.Answers, m)
		if se.canContinueLog(candidate.Primary, candidate.Source) &&
			(best.Primary == nil || se.comparePairs(p, a, candidate, best) < 0) {
			best = candidate
		}
	}
	return best
}

// IsDelayed reports whether a source needs a longer wait.
func (c *PairChoice) IsDelayed() bool { return c.delayedSource != nil }

func (c *PairChoice) addDelayedSource(source *view.Answer, wait Wait) {
	if !c.IsDelayed() || wait.Deadline < c.Delay.Deadline {
		c.Delay.Deadline = wait.Deadline
	}
	if !c.IsDelayed() || view.CompareLogs(source.Response, c.delayedSource.Response) > 0 {
		c.delayedSource, c.Delay.Holders, c.Delay.LongerLogs = source, wait.Holders, wait.LongerLogs
	}
}

// isUsableLog reports whether s is a sealed voter that can serve its log.
func (se *Selector) isUsableLog(p *view.Partition, s *view.Answer) bool {
	isVoter := slices.Contains(p.Voters, s.Member) || slices.Contains(p.PendingVoters, s.Member)
	return isVoter && s.IsSealed() && se.nodes.IsReachable(s.Member)
}

// canContinueLog reports whether primary can be promoted with source.
func (se *Selector) canContinueLog(primary, source *view.Answer) bool {
	return primary.IsSealed() && primary.Response.Promotable && primary.Response.Consistent &&
		se.nodes.IsReachable(primary.Member) &&
		(primary == source || canFetchFrom(primary, source))
}

// canFetchFrom reports whether the log of source is more advanced than that of target, and starts before the end of it.
func canFetchFrom(target, source *view.Answer) bool {
	return view.CompareLogs(target.Response, source.Response) < 0 &&
		target.Response.LastIndex >= source.Response.BaseIndex
}

// comparePairs orders the better promotion first.
func (se *Selector) comparePairs(p *view.Partition, a *view.Attempt, x, y Pair) int {
	t := p.Task
	isTarget := func(c Pair) bool {
		return a.Reason.IsPlanned() && c.Primary.Node == a.Preferred && se.nodes.GetNode(a.Preferred).CanLead()
	}
	// Any entry beyond an unverified log may be committed, so only failures outrank a longer log.
	safetyOrder := view.OrderTrueFirst(x.IsVerified, y.IsVerified)
	if !x.IsVerified && !y.IsVerified {
		safetyOrder = view.CompareLogs(y.Source.Response, x.Source.Response)
	}
	return cmp.Or(
		view.OrderTrueFirst(isTarget(x), isTarget(y)),
		FindFailedPair(t, x)-FindFailedPair(t, y),
		view.OrderTrueFirst(!isCutOff(t, x.Source.Node), !isCutOff(t, y.Source.Node)),
		view.OrderTrueFirst(!isCutOff(t, x.Primary.Node), !isCutOff(t, y.Primary.Node)),
		safetyOrder,
		view.OrderTrueFirst(!x.Wait.NeedsFork, !y.Wait.NeedsFork),
		// A node that has failed as the primary may be cut off from the others.
		compareFailures(t, x.Source.Node, y.Source.Node),
		se.compareCandidates(p, a, x.Primary, y.Primary),
		view.CompareLogs(y.Source.Response, x.Source.Response),
	)
}

// FindFailedPair returns the index of c in t.FailedPairs, or -1.
func FindFailedPair(t *view.Task, c Pair) int {
	return slices.IndexFunc(t.FailedPairs,
		func(f view.FailedPair) bool { return f.Source == c.Source.Node && f.Primary == c.Primary.Node })
}

func CountPairFailures(t *view.Task, c Pair) int {
	if index := FindFailedPair(t, c); index >= 0 {
		return t.FailedPairs[index].Count
	}
	return 0
}

func isCutOff(t *view.Task, source id.Node) bool {
	count := 0
	for _, failed := range t.FailedPairs {
		if failed.Source == source {
			count++
		}
	}
	return count >= maxSourceFailureCount
}

// compareFailures orders the nodes that have not failed first, and the one that failed last at the end.
func compareFailures(t *view.Task, a, b id.Node) int {
	return slices.Index(t.FailedPrimaries, a) - slices.Index(t.FailedPrimaries, b)
}

// compareCandidates orders the better primary first.
func (se *Selector) compareCandidates(p *view.Partition, a *view.Attempt, x, y *view.Answer) int {
	nodeX := se.nodes.GetNode(x.Node)
	nodeY := se.nodes.GetNode(y.Node)
	return cmp.Or(
		// Failures outrank every preference, so that repeated attempts try each candidate, the source included.
		compareFailures(p.Task, x.Node, y.Node),
		view.OrderTrueFirst(nodeX.CanLead(), nodeY.CanLead()),
		view.OrderTrueFirst(!x.Response.Damaged, !y.Response.Damaged),
		view.OrderTrueFirst(x.Node == a.Preferred, y.Node == a.Preferred),
		view.OrderTrueFirst(!nodeX.IsFull, !nodeY.IsFull),
		view.OrderTrueFirst(!nodeX.IsUnreliable(se.term.Now), !nodeY.IsUnreliable(se.term.Now)),
		p.OrderByPrimaryZone(nodeX, nodeY),
		view.CompareLogs(y.Response, x.Response),
		placement.ComparePrimaryLoads(&nodeX.Node, &nodeY.Node),
	)
}
