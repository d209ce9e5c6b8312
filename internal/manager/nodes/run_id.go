package nodes

import (
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// UpdateRunID returns the run ID for an admitted node. It is passed from memory to memory in heartbeats, so it outlasts
// leader changes and rolling restarts, and no copy of the disks has it.
//
// A new Leader creates an ID if the first node has none. The high bits are the time of that, and the lowest ID
// prevails, so the one of the other nodes replaces it. A wrong clock can only end a run early.
func (rg *Registry) UpdateRunID(heartbeat *wire.Heartbeat) uint64 {
	const randomBits = 32
	switch reported := heartbeat.RunId; {
	case reported != 0 && (rg.runID == 0 || reported < rg.runID):
		rg.runID = reported
	case rg.runID == 0:
		seconds := uint64(heartbeat.Clock.GetWallTime() / time.Second.Microseconds())
		rg.runID = seconds<<randomBits | rg.term.Commands.LeaderID%(1<<randomBits)
	}
	return rg.runID
}
