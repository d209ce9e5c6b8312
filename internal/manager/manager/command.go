package manager

import (
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxCommandPartitionCount bounds the records in one command, which keeps it near 500 KiB.
	maxCommandPartitionCount = 4096
	// maxProposedCount bounds the commands that are proposed and not yet applied.
	maxProposedCount = 16
	// proposalTimeout is the time without an applied command after which the proposed ones are repeated.
	proposalTimeout = time.Second
)

// command is a change that the Leader has made to its own records and that State has not applied yet.
type command struct {
	sequence uint64
	// message is nil after the command is encoded.
	message *wire.ManagerCommand
	encoded []byte
	// partitions are reconciled, and callbacks run, once the command is applied.
	partitions []*partitionState
	callbacks  []func()
}

// commandLog delivers a Leader's commands to State, in order and exactly once.
type commandLog struct {
	leaderID uint64
	// appliedSequence is the last command whose partitions and callbacks were handled.
	appliedSequence uint64
	queue           []*command
	proposedCount   int
	progressTime    time.Duration
}

// getOpen returns the command that takes further changes.
func (c *commandLog) getOpen() *command {
	if len(c.queue) > 0 {
		if last := c.queue[len(c.queue)-1]; last.message != nil && len(last.partitions) < maxCommandPartitionCount {
			return last
		}
		c.queue[len(c.queue)-1].encodeRecords()
	}
	sequence := c.appliedSequence + uint64(len(c.queue)) + 1
	c.queue = append(c.queue, &command{sequence: sequence, message: &wire.ManagerCommand{LeaderId: c.leaderID, Sequence: sequence}})
	return c.queue[len(c.queue)-1]
}

func (c *command) encodeRecords() {
	if c.message == nil {
		return
	}
	encoded, err := c.message.MarshalVT()
	if err != nil {
		panic("encode manager command: " + err.Error())
	}
	c.message = nil
	c.encoded = encoded
}

// runAfterCommit runs callback once every change made so far is applied.
func (c *commandLog) runAfterCommit(callback func()) {
	if len(c.queue) == 0 {
		callback()
		return
	}
	last := c.queue[len(c.queue)-1]
	last.callbacks = append(last.callbacks, callback)
}

// popApplied returns the oldest command if state has applied it, and otherwise nil.
func (c *commandLog) popApplied(now time.Duration, state *State) *command {
	if len(c.queue) == 0 || state.leaderID != c.leaderID || state.sequence <= c.appliedSequence {
		return nil
	}
	applied := c.queue[0]
	c.queue[0] = nil
	c.queue = c.queue[1:]
	c.appliedSequence = applied.sequence
	c.proposedCount = max(0, c.proposedCount-1)
	c.progressTime = now
	return applied
}

func (c *commandLog) proposeCommands(now time.Duration, output Output) {
	if c.proposedCount == 0 || now-c.progressTime >= proposalTimeout {
		c.proposedCount = 0
		c.progressTime = now
	}
	for ; c.proposedCount < min(len(c.queue), maxProposedCount); c.proposedCount++ {
		next := c.queue[c.proposedCount]
		next.encodeRecords()
		output.Propose(next.encoded)
	}
}
