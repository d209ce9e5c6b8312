// Package shard joins the replicas of one shard of a node with the services that run on their primaries, and
// dispatches client requests. It is pure logic: the node and the simulator drive it.
package shard

import (
	"cmp"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/job"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/replica"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Config holds the dependencies of a Shard.
type Config struct {
	// Host configures the replicas. Its Observer, PrepareDiscard and StartStaging are set by New.
	Host replica.Config
	// Workflows configures the workflow service. Its Items and Now are set by New.
	Workflows workflowcore.Config
	// OnPrimaryStart runs when a replica starts to serve.
	OnPrimaryStart func(primary *replica.Primary)
	// OnPrimaryStop may be nil.
	OnPrimaryStop func(id.Partition)
}

// Shard is a replica.Host with services. The driver calls it as it would call the Host.
type Shard struct {
	*replica.Host
	// Workflows receives the events of workers, between SetTime and Flush.
	Workflows *workflowcore.Service
	items     *kv.Service
	config    Config
	now       time.Duration
}

// New returns a Shard without replicas.
func New(config Config) *Shard {
	s := &Shard{config: config, items: kv.NewService()}
	config.Workflows.Items = s.items
	config.Workflows.Now = func() time.Duration { return s.now }
	s.Workflows = workflowcore.NewService(config.Workflows)
	config.Host.Observer = s
	config.Host.PrepareDiscard = s.prepareDiscard
	config.Host.StartStaging = s.Workflows.StartStaging
	s.Host = replica.NewHost(config.Host)
	return s
}

// FindIndex returns the shard, out of shardCount, that holds a partition. The hash avoids any correlation with placement.
func FindIndex(partitionID id.Partition, shardCount int) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	return int((uint64(partitionID) * goldenRatio >> 32) * uint64(shardCount) >> 32)
}

// StartPrimary implements partition.Observer.
func (s *Shard) StartPrimary(primary partition.Primary) {
	started, _ := s.FindPrimary(primary.GetID())
	s.config.OnPrimaryStart(started)
	s.Workflows.StartPrimary(primary)
}

// StopPrimary implements partition.Observer.
func (s *Shard) StopPrimary(primary partition.Primary) {
	s.Workflows.StopPrimary(primary)
	s.items.StopPrimary(primary)
	if s.config.OnPrimaryStop != nil {
		s.config.OnPrimaryStop(primary.GetID())
	}
}

func (s *Shard) prepareDiscard(primary partition.Primary, discarded, lost keys.RangeSet, batch *partition.Batch) (done partition.Completion, isLoaded bool) {
	if !s.items.TryReadDiscard(primary, discarded) {
		return nil, false
	}
	if done, isLoaded = s.Workflows.PrepareDiscard(primary, discarded, lost, batch); isLoaded {
		s.items.PrepareDiscard(primary, discarded, batch)
	}
	return done, isLoaded
}

// SetTime is replica.Host.SetTime for the whole shard.
func (s *Shard) SetTime(now time.Duration, wallTime id.Time) {
	s.Host.SetTime(now, wallTime)
	s.now = now
}

// Tick is replica.Host.Tick for the whole shard.
func (s *Shard) Tick() {
	s.Host.Tick()
	s.Workflows.Tick()
}

// AssertInvariants is replica.Host.AssertInvariants for the whole shard.
func (s *Shard) AssertInvariants() {
	s.Host.AssertInvariants()
	s.Workflows.AssertInvariants()
}

// IsIdle reports whether the shard's budgets are empty and have no waiter.
func (s *Shard) IsIdle() bool { return s.Workflows.IsIdle() }

// GetDeadline is replica.Host.GetDeadline for the whole shard.
func (s *Shard) GetDeadline() time.Duration {
	replicas := s.Host.GetDeadline()
	workflows := s.Workflows.GetDeadline()
	if workflows == job.NoDeadline {
		return replicas
	}
	return max(1, min(cmp.Or(replicas, workflows), workflows))
}

// HandleRequest serves a request for a partition of this shard, and takes ownership of it.
func (s *Shard) HandleRequest(request *wire.Request, respond partition.Responder) {
	primary, hint := s.FindPrimary(id.Partition(request.Partition))
	isSplit := primary == nil && s.IsSplit(id.Partition(request.Partition))
	if request.Locate {
		if primary != nil {
			hint = &wire.PrimaryHint{Number: uint64(primary.GetNumber()), NodeId: uint64(s.config.Host.Node)}
		}
		respond(&wire.Response{Primary: hint, IsSplit: isSplit})
		return
	}
	if primary == nil {
		respond(&wire.Response{Code: wire.Code_CODE_NOT_PRIMARY, Primary: hint, IsSplit: isSplit})
		return
	}
	if table := primary.GetTable(); table.GetSettings().GetRestoring() {
		respond(kv.MakeError(wire.Code_CODE_UNAVAILABLE, fmt.Sprintf("the restore of table %q is not complete", table.Name)))
		return
	}
	if err := validateRequest(primary, request); err != nil {
		respond(kv.MakeError(wire.Code_CODE_INVALID_ARGUMENT, err.Error()))
		return
	}
	if err := checkWrittenKeys(primary, request.Write); err != nil {
		respond(kv.MakeError(err.Code, err.Message))
		return
	}
	if code, message := primary.CheckReadCapacity(); code != wire.Code_CODE_OK {
		respond(kv.MakeError(code, message))
		return
	}
	switch {
	case request.Get != nil:
		s.items.HandleGet(primary, request.Get, respond)
	case request.Scan != nil:
		s.items.HandleScan(primary, request.Scan, respond)
	case request.ScanTable != nil:
		kv.HandleScanTable(primary, request.ScanTable, respond)
	case request.Write != nil:
		s.items.HandleWrite(primary, request, respond)
	default:
		s.Workflows.HandleRequest(primary, request, respond)
	}
}

// validateRequest checks the limits of an item request, and that the client routed it to the partition of its key.
func validateRequest(primary partition.Term, request *wire.Request) error {
	var tableName, partitionKey string
	var err error
	switch {
	case request.Get != nil:
		tableName = request.Get.Table
		partitionKey = request.Get.PartitionKey
		err = limits.ValidateGet(request.Get)
	case request.Scan != nil:
		tableName = request.Scan.Table
		partitionKey = request.Scan.PartitionKey
		err = limits.ValidateScan(request.Scan)
	case request.ScanTable != nil:
		return nil
	case request.Write != nil:
		tableName = request.Write.Table
		partitionKey = request.Write.PartitionKey
		err = limits.ValidateWrite(request.Write)
	case request.Call != nil:
		tableName = request.Call.Table
		partitionKey = request.Call.Id
	case request.Send != nil:
		tableName = request.Send.Table
		partitionKey = request.Send.Id
	case request.Workflow != nil:
		return nil
	default:
		return fmt.Errorf("request %d has no operation", request.Id)
	}
	if err != nil {
		return err
	}
	if table := primary.GetTable(); routing.ResolveTableName(tableName) != table.Name {
		return fmt.Errorf("partition %v belongs to table %q, not %.64q", primary.GetID(), table.Name, tableName)
	}
	return partition.ValidateOwnership(primary, "partition key", partitionKey)
}

// checkWrittenKeys refuses a blind write to a damaged key. It could not be read back, and a discard would delete it.
func checkWrittenKeys(primary *replica.Primary, write *keelsonv1.WriteRequest) *partition.LoadError {
	if !primary.IsDamaged() {
		return nil
	}
	prefix := keys.AppendKeyPrefix(nil, primary.GetID().GetTable(), write.GetPartitionKey(), keys.KindItem)
	for _, mutation := range write.GetMutations() {
		if err := primary.CheckIntact(append(prefix, limits.GetSortKey(mutation)...)); err != nil {
			return err
		}
	}
	return nil
}
