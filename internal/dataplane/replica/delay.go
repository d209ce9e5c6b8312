package replica

import (
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// maxDelayedCompletions bounds the requests that wait in AwaitDelay on one primary.
const maxDelayedCompletions = 64

type delayedCompletion struct {
	deadline time.Duration
	done     partition.Completion
}

// AwaitDelay implements partition.Primary.
func (p *Primary) AwaitDelay(delay time.Duration, done partition.Completion) (isScheduled bool) {
	if !p.isServing() || len(p.delayed) >= maxDelayedCompletions {
		return false
	}
	p.delayed = append(p.delayed, delayedCompletion{p.host.now + delay, done})
	p.replica.scheduleTick(p.host.now + delay)
	return true
}

// finishDelays runs the completions that are due, or fails all of them if the primary has stopped.
func (p *Primary) finishDelays() {
	var finished []partition.Completion
	p.delayed = slices.DeleteFunc(p.delayed, func(waiting delayedCompletion) bool {
		if p.isServing() && waiting.deadline > p.host.now {
			p.replica.scheduleTick(waiting.deadline)
			return false
		}
		finished = append(finished, waiting.done)
		return true
	})
	for _, done := range finished {
		done(p.isServing())
	}
}
