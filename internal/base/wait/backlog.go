package wait

import (
	"runtime"
	"time"
)

const (
	// dialTurnCount exceeds the number of times that a dial with its handshake waits for a processor.
	dialTurnCount = 8
	maxDialDelay  = 2 * time.Second
)

// EstimateDialDelay returns the time that the runnable goroutines of this process add to a dial. It lets them run.
//
// The runtime runs a goroutine that a timer wakes before those that the network has woken. In a process that lacks CPU
// time, a dial therefore looks slow, and each reaction to that is a further dial (journal/client-retries.md).
func EstimateDialDelay() time.Duration {
	start := time.Now()
	runtime.Gosched()
	return min(dialTurnCount*time.Since(start), maxDialDelay)
}
