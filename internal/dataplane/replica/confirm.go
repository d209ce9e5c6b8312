package replica

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/base/fifo"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"

	"github.com/dilworth-freight/keelson/internal/base/quorum"
)

const (
	// A round is sent to every voter instead of a bare quorum after hedgeFactor times the Host's mean time of a round,
	// and at least minHedgeDelay. A fixed delay would double the messages exactly when the node is busy.
	minHedgeDelay = 4 * time.Millisecond
	hedgeFactor   = 4
	// The time between two retransmissions of a round doubles from hedgeInterval to maxHedgeInterval. At a fixed
	// interval, they alone keep a congested network congested (journal/overload-collapse.md).
	hedgeInterval    = 50 * time.Millisecond
	maxHedgeInterval = 500 * time.Millisecond
)

// confirmation holds the reads that wait for a quorum to confirm that it has promised no higher number. Round IDs
// rise within a term, and a confirmed round covers all earlier ones.
type confirmation struct {
	primary *Primary
	// round is the latest round that has begun, at roundTime.
	round     uint64
	roundTime time.Duration
	reads     []waitingRead
	// targets holds the members that completed the last round, or every voter. From cluster version 6 on, it is every voter.
	targets quorum.Set
	// waitStart is the time of the last progress while reads wait, and otherwise 0.
	waitStart, hedgeDeadline time.Duration
}

type waitingRead struct {
	round uint64
	done  partition.Completion
}

// Confirm implements partition.Primary.
func (p *Primary) Confirm(done partition.Completion) {
	c := &p.confirmation
	c.reads = append(c.reads, waitingRead{c.round + 1, done})
	p.host.waitingReadCount++
	p.replica.markDirty()
}

// AreReadsStalled reports whether reads have waited too long for a quorum. New reads should be refused.
func (p *Primary) AreReadsStalled() bool {
	return p.host.hasExceededStallTimeout(p.confirmation.waitStart)
}

func (c *confirmation) startRound() {
	if len(c.reads) == 0 || c.reads[len(c.reads)-1].round <= c.round {
		return
	}
	c.round++
	c.roundTime = c.primary.host.now
	if c.waitStart == 0 {
		c.restartRoundTimers()
	}
	c.sendRound()
	// The primary may be a quorum by itself.
	c.completeReads()
}

func (c *confirmation) restartRoundTimers() {
	p := c.primary
	now := p.host.now
	c.waitStart = now
	c.hedgeDeadline = now + max(hedgeFactor*p.host.meanRoundTime, minHedgeDelay)
	c.hedgeDeadline = c.hedgeDeadline.Truncate(minHedgeDelay) + minHedgeDelay // The replicas share a wake-up.
	p.replica.scheduleTick(c.hedgeDeadline)
}

func (c *confirmation) sendRound() {
	p := c.primary
	r := p.replica
	if p.roundWait.queue.isNeeded() {
		c.targets = p.members.getVoters()
	}
	for index, f := range p.members.followers {
		if c.targets.Contains(index+1) && f.confirmedRound < c.round {
			message := r.makeMessage(wire.PeerMessageType_PEER_MESSAGE_TYPE_CONFIRM, f.Address, r.promised)
			message.Round = c.round
			r.sendMessage(f.Address, message)
		}
	}
}

func (c *confirmation) hedgeRound() {
	p := c.primary
	now := p.host.now
	// A change of the quorum can complete a round without a message.
	c.completeReads()
	if c.waitStart == 0 {
		return
	}
	if now >= c.hedgeDeadline {
		c.targets = p.members.getVoters()
		c.hedgeDeadline = now + min(max(now-c.waitStart, hedgeInterval), maxHedgeInterval)
		c.sendRound()
	}
	p.replica.scheduleTick(c.hedgeDeadline)
}

func (c *confirmation) completeReads() {
	p := c.primary
	if len(c.reads) == 0 {
		return
	}
	round := p.roundWait.limitRound(findAgreed(&p.members, p.members.quorum, c.round, getConfirmedRound))
	defer p.roundWait.updateWait()
	if round < c.reads[0].round {
		return
	}
	c.targets = p.members.selectMembers(func(f *follower) bool { return f.confirmedRound >= round })
	p.host.meanRoundTime += (min(p.host.now-c.waitStart, hedgeInterval) - p.host.meanRoundTime) / 16
	c.waitStart = 0
	if round < c.round {
		c.restartRoundTimers()
	}
	count := 0
	for ; count < len(c.reads) && c.reads[count].round <= round; count++ {
		c.reads[count].done(true)
	}
	c.reads = fifo.DropPrefix(c.reads, count)
	p.host.waitingReadCount -= count
}

func getConfirmedRound(f *follower) uint64 { return f.confirmedRound }

func (c *confirmation) failReads() {
	reads := c.reads
	c.reads, c.waitStart = nil, 0
	c.primary.host.waitingReadCount -= len(reads)
	for _, read := range reads {
		read.done(false)
	}
}

// probeQuorum starts a round unless a read waits for one.
func (c *confirmation) probeQuorum() {
	if len(c.reads) == 0 {
		c.primary.Confirm(func(bool) {})
	}
}
