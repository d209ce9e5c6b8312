// Package memprimary runs a real primary in memory, for the handler test harness and for unit tests. It is pure logic:
// its caller decides when batches commit, when loads complete and how time passes.
package memprimary

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/testing/memhost"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Primary is the primary and only voter of a table with one partition. The fields replace its clocks and its limits.
type Primary struct {
	*replica.Primary
	// Time is the date, and Time minus TimeStep is the age.
	Time, TimeStep id.Time
	// These are as in clustertime.Reading.
	StepTotal, PendingStep, SuspectedPause, UnsettledOutage id.Time
	LacksTime                                               bool
	// Capacity is the result of CheckCapacity.
	Capacity wire.Code
	// ClusterVersion is the result of GetClusterVersion. 0 selects the newest.
	ClusterVersion id.ClusterVersion

	disk *memhost.Disk
	host *memhost.Host
	// loadError replaces the result of the load that is finishing, unless it is nil.
	loadError *partition.LoadError
}

type noObserver struct{}

func (noObserver) StartPrimary(partition.Primary) {}
func (noObserver) StopPrimary(partition.Primary)  {}

// New returns the first primary of an empty table named "default".
func New(now id.Time) *Primary {
	p := &Primary{Time: now, disk: memhost.NewDisk()}
	p.startTerm(id.MakeNumber(1, 1))
	return p
}

// startTerm recovers the replica from the disk, and plays the manager until it serves under number.
func (p *Primary) startTerm(number id.ConfigurationNumber) {
	var err error
	p.host, err = memhost.Start(partition.Peer{Node: 1, Store: 1}, p.disk, noObserver{}, time.Second)
	if err != nil {
		panic(fmt.Sprintf("recover the replica: %v", err))
	}
	p.host.HandleCommand(makeCommand(wire.CommandType_COMMAND_TYPE_SEAL, number))
	p.host.RunUntilIdle()
	sealed := p.host.ListReplicas()[0]
	promotion := makeCommand(wire.CommandType_COMMAND_TYPE_PROMOTE, number)
	promotion.Configuration.OldVoters = promotion.Configuration.NewVoters
	promotion.Source = promotion.Configuration.NewVoters[0]
	promotion.LastNumber = sealed.LastNumber
	promotion.LastIndex = sealed.LastIndex
	p.host.HandleCommand(promotion)
	p.host.RunUntilIdle()
	p.Primary, _ = p.host.FindPrimary(id.Partition(promotion.Partition))
}

func makeCommand(commandType wire.CommandType, number id.ConfigurationNumber) *wire.ReplicaCommand {
	return &wire.ReplicaCommand{
		Type: commandType, Partition: uint64(id.MakePartition(1, 0)), ReplicaId: 1, Number: uint64(number),
		Configuration: &wire.Configuration{
			Number: uint64(id.InitialNumber), NewVoters: []*wire.Member{{NodeId: 1, StoreId: 1, ReplicaId: 1}},
			Table: &wire.Table{Id: 1, Name: "default", PartitionCount: 1, ReplicaCount: 1},
		},
	}
}

// SetCold selects whether every read misses the cache. It also applies to later primaries.
func (p *Primary) SetCold(isCold bool) { p.disk.Store.IsCold = isCold }

// GetReadBytes returns the size of the rows that all loads have read.
func (p *Primary) GetReadBytes() int { return p.disk.Store.ReadBytes }

// Commit completes the pending loads, confirmations and batches, and those that their completions start.
func (p *Primary) Commit() { p.host.RunUntilIdle() }

// Stop fails the pending operations and returns the next primary. If keepUncommitted is true, their batches commit
// nevertheless.
func (p *Primary) Stop(keepUncommitted bool) *Primary {
	number := p.GetNumber() + 1
	p.host.HandleCommand(makeCommand(wire.CommandType_COMMAND_TYPE_SEAL, number))
	p.FinishLoads()
	if !keepUncommitted {
		p.host.DiscardUnsyncedRecords()
	}
	next := &Primary{Time: p.Time, TimeStep: p.TimeStep, ClusterVersion: p.ClusterVersion, disk: p.disk}
	next.StepTotal, next.PendingStep, next.LacksTime = p.StepTotal, p.PendingStep, p.LacksTime
	next.startTerm(number + 1)
	return next
}

// GetLoadBytes is replica.Host.GetLoadBytes.
func (p *Primary) GetLoadBytes() int { return p.host.GetLoadBytes() }

// CountLoads returns the number of pending loads.
func (p *Primary) CountLoads() int { return len(p.host.Loads) }

// FinishLoad completes the pending load with the given index. err is nil for success.
func (p *Primary) FinishLoad(index int, err *partition.LoadError) {
	p.loadError = err
	p.host.FinishLoad(index)
	p.loadError = nil
}

// FinishLoads completes the pending loads, and those that their completions start.
func (p *Primary) FinishLoads() {
	for p.CountLoads() > 0 {
		p.FinishLoad(0, nil)
	}
}

// LoadMisses implements partition.Primary.
func (p *Primary) LoadMisses(done partition.LoadCompletion) {
	p.Primary.LoadMisses(func(err *partition.LoadError) { done(cmp.Or(err, p.loadError)) })
}

// GetAge implements partition.Primary.
func (p *Primary) GetAge() id.Time { return p.Time - p.TimeStep }

// ReadClock implements partition.Primary.
func (p *Primary) ReadClock() clustertime.Reading {
	if p.LacksTime {
		return clustertime.Reading{Time: p.Time}
	}
	return clustertime.Reading{
		IsKnown: true, Time: p.Time, StepTotal: p.StepTotal, PendingStep: p.PendingStep, SuspectedPause: p.SuspectedPause,
		ExpiryTime: p.Time, LifetimeStart: p.Time + max(p.PendingStep, 0), UnsettledOutage: p.UnsettledOutage,
	}
}

// CheckCapacity implements partition.Primary.
func (p *Primary) CheckCapacity() (wire.Code, string) { return p.Capacity, "" }

// CheckBarrierCapacity implements partition.Primary.
func (p *Primary) CheckBarrierCapacity() (wire.Code, string) { return wire.Code_CODE_OK, "" }

// CheckDeleteCapacity implements partition.Primary.
func (p *Primary) CheckDeleteCapacity() (wire.Code, string) { return p.Capacity, "" }

// GetClusterVersion implements partition.Primary.
func (p *Primary) GetClusterVersion() id.ClusterVersion {
	return cmp.Or(p.ClusterVersion, id.NewestClusterVersion)
}
