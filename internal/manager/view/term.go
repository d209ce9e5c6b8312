// Package view holds a leader's working copy of the records, with what it has learned about each node and partition.
// Every other part of the leader reads and changes the cluster through these types.
package view

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/state"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// TickInterval paces the work that no failover waits for: expiry, marks, inventories and balance.
	TickInterval = 100 * time.Millisecond
	// Never is a time before any input.
	Never = -1000 * time.Hour
)

// Term holds the inputs and outputs of one leadership term, and what it knows about the manager itself.
type Term struct {
	State          *state.State
	Options        Options
	Output         Output
	Random         *rand.Rand
	Now            time.Duration
	Commands       CommandLog
	LoadTime       time.Duration
	IsBootstrapped bool
	// ProposedClusterVersion runs ahead of State.ClusterVersion, which alone permits a format.
	ProposedClusterVersion id.ClusterVersion
	// HighestGeneration is the highest generation that a node has reported.
	HighestGeneration id.Generation
	// IsOutdated is true once a replica has proved that the records are not the latest of this generation: the Leader
	// is superseded, or all manager members were rolled back. Its next numbers may then be in use.
	IsOutdated bool
}

func NewTerm(now time.Duration, committed *state.State, options Options, output Output, random *rand.Rand) *Term {
	return &Term{
		State: committed, Options: options.withDefaults(), Output: output, Random: random, Now: now,
		Commands: CommandLog{LeaderID: random.Uint64() | 1},
	}
}

func (tm *Term) GetGeneration() id.Generation { return tm.State.Identity.Generation }

func (tm *Term) IsRebuildStarting() bool { return tm.State.Identity.Rebuilt && !tm.IsBootstrapped }

// ProposeClusterVersion adds version to the open command if it is higher than the last one.
func (tm *Term) ProposeClusterVersion(version id.ClusterVersion) {
	if version > tm.ProposedClusterVersion {
		tm.ProposedClusterVersion = version
		tm.Commands.GetOpen().Message.ClusterVersion = uint32(version)
	}
}

// CheckPromise detects a promise that this manager cannot have asked for.
func (tm *Term) CheckPromise(p *Partition, promised id.ConfigurationNumber) {
	tm.HighestGeneration = max(tm.HighestGeneration, promised.GetGeneration())
	if promised.GetGeneration() == tm.GetGeneration() && promised.GetCounter() > p.Counter {
		tm.MarkOutdated(p, promised)
	}
}

// MarkOutdated takes a number that a replica of p has from another manager state of this generation.
func (tm *Term) MarkOutdated(p *Partition, promised id.ConfigurationNumber) {
	if !tm.IsOutdated {
		tm.IsOutdated = true
		tm.Options.Logger.Warn(
			"a replica has promised a number that this leader has not issued; it stops all reconfigurations",
			"partition", p.GetName(), "promised", promised.String())
	}
}

// TakeNumber returns the next unused number of r.
func (tm *Term) TakeNumber(r *state.PartitionRecord) id.ConfigurationNumber {
	r.Counter++
	return id.MakeNumber(tm.GetGeneration(), r.Counter)
}

// LogStep logs the progress of the partition's attempt. The real-process tests use these messages as breakpoints.
func (tm *Term) LogStep(p *Partition, message string, details ...string) {
	if !tm.Options.Logger.Enabled(context.Background(), slog.LevelDebug) {
		return
	}
	arguments := []any{"partition", p.GetName(), "number", cmp.Or(p.PendingNumber, p.Number).String(), "reason", string(p.Task.Attempt.Reason)}
	for _, detail := range details {
		arguments = append(arguments, detail)
	}
	tm.Options.Logger.Debug(message, arguments...)
}

func (tm *Term) MakeHeartbeatResponse(incarnation uint64) *wire.HeartbeatResponse {
	return &wire.HeartbeatResponse{
		ClusterId: tm.State.Identity.ClusterID, Generation: uint64(tm.GetGeneration()), Incarnation: incarnation,
		Admission: wire.Admission_ADMISSION_ADMITTED,
	}
}
