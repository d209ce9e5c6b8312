package workflowcore

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/staging"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/maintenance"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/stuck"
)

// primaryState holds the parts of one primary. It implements record.ListingObserver.
type primaryState struct {
	maintenance.Partition
	operator  *maintenance.Operator
	inspector *maintenance.Inspector
	retention *maintenance.Retention
	purger    *maintenance.Purger
	repairer  *maintenance.Repairer
	// stager is nil until getStager has been called.
	stager *staging.Stager
}

func (s *Service) newPrimaryState(primary partition.Primary) *primaryState {
	p := maintenance.Partition{Items: s.items, Dispatcher: s.dispatcher, Records: &record.Partition{Primary: primary, Codec: s.codec}}
	p.Jobs = s.runner.NewScope(p.Records)
	p.Feed = s.feeds.NewFeed(p.Records, p.Jobs)
	p.Schedule = s.schedules.NewSchedule(p.Records, p.Jobs)
	p.Stuck = stuck.NewTracker(p.Records, p.Jobs, s.reportStuck)
	p.Outboxes = s.outboxes.NewSender(p.Records, p.Jobs, p.Schedule, p.Stuck)
	p.Instances = s.activations.NewLiveTable(p.Records, p.Jobs, p.Schedule, p.Outboxes, p.Stuck)
	state := &primaryState{
		Partition: p, operator: maintenance.NewOperator(p), inspector: maintenance.NewInspector(p),
		retention: maintenance.NewRetention(p), purger: maintenance.NewPurger(p), repairer: maintenance.NewRepairer(p),
	}
	p.Records.Observer, p.Outboxes.Requesters = state, p.Instances
	p.Schedule.Workflows, p.Schedule.Outboxes, p.Schedule.VisitMarker = p.Instances, p.Outboxes, state.visitMarker
	p.Schedule.ReportPausedWork = func() { p.Stuck.ReportCause(stuck.Paused, true) }
	return state
}

// StartPrimary implements partition.Observer. It costs one seek for each queue of the schedule, and an audit of the
// effects.
func (s *Service) StartPrimary(primary partition.Primary) {
	state := s.newPrimaryState(primary)
	s.primaries[primary.GetID()] = state
	settings := primary.GetTable().GetSettings()
	state.Records.IsPaused = settings.GetWorkflowsPaused() || settings.GetRestoring()
	if !settings.GetRestoring() {
		state.Schedule.LoadQueues()
		state.retention.ScheduleFirstPass()
		state.Outboxes.AuditEffects()
		state.Feed.AnnounceGaps()
	}
}

// StopPrimary implements partition.Observer. It fences every activation of the partition.
func (s *Service) StopPrimary(primary partition.Primary) {
	state := s.primaries[primary.GetID()]
	if state == nil {
		return
	}
	delete(s.primaries, primary.GetID())
	state.Jobs.StopWork()
	state.Schedule.StopQueues()
	state.Instances.StopInstances()
	state.Outboxes.StopDeliveries()
	state.Feed.StopFeed()
	state.purger.Erasure.FailWaiters()
	state.Stuck.EndReports()
}

// StartStaging is staging.Stager.Start for a started primary.
func (s *Service) StartStaging(primary partition.Primary, sliceBytes int, onResult func()) partition.Staging {
	return s.primaries[primary.GetID()].getStager().Start(sliceBytes, onResult)
}

func (p *primaryState) getStager() *staging.Stager {
	if p.stager == nil {
		p.stager = staging.NewStager(p.Records.Primary, p.Jobs)
	}
	return p.stager
}

func (p *primaryState) visitMarker(kind record.PoolKind, key []byte) (next []byte) {
	switch kind {
	case record.MarkerOfFeed:
		p.Feed.StartWork()
	case record.MarkerOfStuckWork:
		p.Stuck.LoadMarker(key)
		return keys.MakeSuccessor(key)
	case record.MarkerOfSplit:
		p.getStager().HandleMarker()
	case record.MarkerOfErasure:
		p.purger.Erasure.StartJobs()
	default:
		p.repairer.StartScans()
	}
	return keys.MakePrefixEnd(p.Records.MakeSchedulePrefix(kind))
}

func (p *primaryState) ObserveListing(batch *partition.Batch, key []byte, value record.ListingValue) {
	if value.Status == record.StatusParked {
		p.Stuck.MarkEntry(batch, stuck.Parked, key)
	}
}

func (p *primaryState) ObserveEnd(endTime id.Time) { p.retention.ObserveEnd(endTime) }

func (p *primaryState) ObserveResumption() { p.Stuck.RequestScan(stuck.Parked) }
