package backupserver

import (
	"context"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Copies of a cluster's disks have the same table IDs. If two of them continued at one URL, the newest backup would hold
// the data of either, and each would delete the backups of the other. So a table continues only after a backup of its own:
// one whose cut is in its control record, or one from the cluster's present run, which no copy shares.

// maxRunCount bounds wire.BackupControl.Runs.
const maxRunCount = 256

// maxSummaryRetryCount bounds the repeated reads of another table's summary, which may expose a copy. Each follows a successful
// listing, so an outage of the repository does not use them up. A lasting error of that one object stops no other table.
const maxSummaryRetryCount = 3

// recordRun records the cut of summary in it and in state.Control.
func (b *backupJob) recordRun(state *wire.BackupControlState, summary *wire.BackupSummary) {
	control, runID := state.Control, b.service.config.GetRunID()
	if runID == 0 || b.service.config.GetClusterVersion() < id.ClusterVersion4 {
		return
	}
	summary.RunId, summary.ConfigurationNumber = runID, state.ConfigurationNumber
	runs := slices.DeleteFunc(control.Runs, func(run *wire.BackupRun) bool { return run.RunId == runID })
	control.Runs = append(runs[max(len(runs)+1-maxRunCount, 0):], &wire.BackupRun{RunId: runID, LastSequence: b.backupID.Sequence})
}

// isOfPresentRun reports whether this very cluster has created summary, which may be nil, since its last cold start.
func (b *backupJob) isOfPresentRun(summary *wire.BackupSummary) bool {
	return summary.GetRunId() != 0 && summary.RunId == b.service.config.GetRunID()
}

// isCutRecorded reports whether control has the cut of the backup with sequence. summary is nil if it is damaged.
func isCutRecorded(control *wire.BackupControl, sequence uint64, summary *wire.BackupSummary) bool {
	if summary.GetRunId() == 0 {
		return sequence <= control.LastSequence
	}
	return slices.ContainsFunc(control.Runs, func(run *wire.BackupRun) bool {
		return run.RunId == summary.RunId && sequence <= run.LastSequence
	})
}

// selectParent returns the sequence of newest, or 0 if everything must be uploaded. It fails if the backup may be a copy's.
func (b *backupJob) selectParent(ctx context.Context, newest repository.BackupID) (uint64, error) {
	if b.record.Full {
		return 0, nil
	}
	summary, err := b.repository.ReadSummary(ctx, newest)
	if err != nil && !repository.IsObjectError(err) {
		return 0, err
	}
	state, err := b.readControlState()
	switch {
	case err != nil:
		return 0, err
	case summary.GetConfigurationNumber() > state.ConfigurationNumber:
		// A quorum that a forced recovery has abandoned can still serve, and shares the run.
	case isCutRecorded(state.Control, newest.Sequence, summary):
		return newest.Sequence, nil
	case b.isOfPresentRun(summary):
		return 0, nil // Partition 0 has lost entries.
	}
	return 0, repository.NewError(client.ErrConditionFailed, "%s has backup %s, which this table did not create: "+
		"a copy of this cluster writes there, or this one was rolled back. Use another URL, or take this one over "+
		"with `keelson backup create --full`", b.record.Job.Url, newest)
}

// findOwnSummary returns the newest intact summary of this table, or nil.
func (b *backupJob) findOwnSummary(tables []*repository.TableBackups) *wire.BackupSummary {
	if own := indexTables(tables)[id.Table(b.table.Id)]; own != nil {
		return own.Summary
	}
	return nil
}

// describeOwnedRepository returns the tables of the repository. It fails if a copy of the cluster may write there.
func (b *backupJob) describeOwnedRepository(ctx context.Context) ([]*repository.TableBackups, error) {
	backups, err := b.repository.ListBackups(ctx)
	if err != nil {
		return nil, err
	}
	state, err := b.readControlState()
	if err != nil {
		return nil, err
	}
	tables := b.repository.DescribeTables(ctx, backups)
	for _, table := range tables {
		switch {
		case table.Newest.Table != id.Table(b.table.Id):
			if table.ReadError != nil && b.summaryRetryCount < maxSummaryRetryCount {
				b.summaryRetryCount++
				return nil, table.ReadError
			}
			if !b.record.Full && b.mayBelongToCopy(table, tables, time.UnixMicro(state.Control.RestoreTime)) {
				return nil, repository.NewError(client.ErrConditionFailed, "%s has backup %s of another table with this name: a copy of "+
					"this cluster has that table, or this one had it before a cold start or a manager rebuild. Use another URL, "+
					"or take this one over with `keelson backup create --full`", b.record.Job.Url, table.Newest)
			}
		case table.ReadError != nil && !b.record.Full:
			return nil, table.ReadError
		case b.record.Job.BackupId != "" && b.isOvertakenBy(table.Newest):
			return nil, repository.NewError(client.ErrConditionFailed,
				"backup %s was added to %s while this job ran", table.Newest, b.record.Job.Url)
		}
	}
	b.summaryRetryCount = 0
	return tables, nil
}

// isOvertakenBy reports whether newest is later than the start of the job. A copy may have written it, or a rollback has
// resumed the job. A restore could then select the other backup, or retention could delete objects of this one.
func (b *backupJob) isOvertakenBy(newest repository.BackupID) bool {
	if b.record.PrecedingSequence == nil {
		return newest.Sequence > b.backupID.Sequence
	}
	return newest.Sequence > getPrecedingSequence(b.record)
}

// mayBelongToCopy reports whether other has this table's name in what may be a copy of the cluster. A restore selects by
// name, so the backups of this table would supersede its backups.
func (b *backupJob) mayBelongToCopy(other *repository.TableBackups, tables []*repository.TableBackups, restoreTime time.Time) bool {
	summary := other.Summary
	if summary.GetRunId() == 0 || summary.ClusterId != b.service.config.GetClusterID() || summary.Backup.Table != b.table.Name {
		return false
	}
	ownID, tablesByID := id.Table(b.table.Id), indexTables(tables)
	if listed := findPredecessor(summary, ownID); listed != nil {
		// This table prevails over a successor, unless that has taken the URL over or its cluster has dropped this table.
		return (listed.IsDropped || listed.IsTakenOver) && (tablesByID[ownID] == nil || tablesByID[ownID].Newest == getNewestID(listed))
	}
	isSuperseded := slices.ContainsFunc(tables, func(table *repository.TableBackups) bool {
		return findPredecessor(table.Summary, other.Newest.Table).GetSequence() == other.Newest.Sequence
	})
	// A restore is the usual step after a disaster, and a summary cannot list every predecessor. Both excuse only a table that
	// was not listed before, and only for an earlier backup: a table with a further one has proved to be live.
	own, backupTime := b.findOwnSummary(tables), summary.Backup.Time.AsTime()
	isExcused := findPredecessor(own, other.Newest.Table) == nil &&
		(backupTime.Before(restoreTime) || len(own.GetPredecessors()) == maxPredecessorCount && backupTime.Before(own.Backup.Time.AsTime()))
	return !b.isOfPresentRun(summary) && !isSuperseded && !isExcused
}
