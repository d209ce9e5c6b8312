package view

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/state"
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

// Command is a change that the Leader has made to its own records and that State has not applied yet.
type Command struct {
	sequence uint64
	// Message is nil after the command is encoded.
	Message *wire.ManagerCommand
	encoded []byte
	// Partitions are reconciled, and callbacks run, once the command is applied.
	Partitions []*Partition
	Callbacks  []func()
}

// CommandLog delivers a Leader's commands to State, in order and exactly once.
type CommandLog struct {
	LeaderID uint64
	// AppliedSequence is the last command whose partitions and callbacks were handled.
	AppliedSequence uint64
	queue           []*Command
	proposedCount   int
	progressTime    time.Duration
}

// GetOpen returns the command that takes further changes.
func (c *CommandLog) GetOpen() *Command {
	if len(c.queue) > 0 {
		if last := c.queue[len(c.queue)-1]; last.Message != nil && len(last.Partitions) < maxCommandPartitionCount {
			return last
		}
		c.queue[len(c.queue)-1].encodeRecords()
	}
	sequence := c.AppliedSequence + uint64(len(c.queue)) + 1
	c.queue = append(c.queue,
		&Command{sequence: sequence, Message: &wire.ManagerCommand{LeaderId: c.LeaderID, Sequence: sequence}})
	return c.queue[len(c.queue)-1]
}

func (c *Command) encodeRecords() {
	if c.Message == nil {
		return
	}
	encoded, err := c.Message.MarshalVT()
	if err != nil {
		panic("encode manager command: " + err.Error())
	}
	c.Message = nil
	c.encoded = encoded
}

// RunAfterCommit runs callback once every change made so far is applied.
func (c *CommandLog) RunAfterCommit(callback func()) {
	if len(c.queue) == 0 {
		callback()
		return
	}
	last := c.queue[len(c.queue)-1]
	last.Callbacks = append(last.Callbacks, callback)
}

// PopApplied returns the oldest command if state has applied it, and otherwise nil.
func (c *CommandLog) PopApplied(now time.Duration, state *state.State) *Command {
	if len(c.queue) == 0 || state.LeaderID != c.LeaderID || state.Sequence <= c.AppliedSequence {
		return nil
	}
	applied := c.queue[0]
	c.queue[0] = nil
	c.queue = c.queue[1:]
	c.AppliedSequence = applied.sequence
	c.proposedCount = max(0, c.proposedCount-1)
	c.progressTime = now
	return applied
}

func (c *CommandLog) ProposeCommands(now time.Duration, output Output) {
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
