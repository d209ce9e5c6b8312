package backupserver

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (b *backupJob) getChainID() repository.ChainID {
	return repository.MakeChainID(b.service.config.GetClusterID(), b.table.Name)
}

// readChain lists the backups first, so that each of them precedes the claim. It also returns the chain if that claim is
// damaged or unreadable.
func (b *backupJob) readChain(ctx context.Context) (*coordinator.Chain, error) {
	chain := &coordinator.Chain{URL: b.record.Job.Url, ClusterID: b.service.config.GetClusterID(), Table: b.table}
	backups, err := b.repository.ListTableBackups(ctx, id.Table(b.table.Id))
	if err != nil {
		return nil, err
	}
	if len(backups) > 0 {
		chain.NewestSequence = backups[len(backups)-1].Sequence
	}
	numbersByChain, err := b.repository.ListClaims(ctx)
	if numbers := numbersByChain[b.getChainID()]; err == nil && len(numbers) > 0 {
		chain.ClaimNumber = numbers[len(numbers)-1]
		chain.Claim, err = b.repository.ReadClaim(ctx, b.getChainID(), chain.ClaimNumber)
	}
	return chain, err
}

// readStoredTables omits a table without a readable summary if a claim shows that it belongs to another chain.
func (b *backupJob) readStoredTables(ctx context.Context) (stored []coordinator.StoredTable, _ error) {
	tables, err := b.repository.DescribeTables(ctx)
	for _, table := range tables {
		stored = append(stored, coordinator.StoredTable{
			ID: uint64(table.Newest.Table), NewestSequence: table.Newest.Sequence, Summary: table.Summary,
			IsUnreadable: repository.IsUnreadable(table.Damage),
		})
	}
	if err != nil || !slices.ContainsFunc(stored, func(table coordinator.StoredTable) bool { return table.Summary == nil }) {
		return stored, err
	}
	claims, err := b.repository.ReadNewestClaims(ctx)
	delete(claims, b.getChainID())
	for _, claim := range claims {
		stored = slices.DeleteFunc(stored, func(table coordinator.StoredTable) bool { return table.ID == claim.TableId })
	}
	return stored, err
}

// acquireClaim names the backup and chooses its parent, unless an earlier runner has done so with a stored claim.
func (b *backupJob) acquireClaim(ctx context.Context) error {
	if b.record.Job.BackupId != "" {
		if err := b.confirmClaim(ctx); err != nil || b.claim != nil || b.record.Summary != nil {
			return err
		}
	}
	chain, err := b.readChain(ctx)
	if err != nil && !repository.IsObjectError(err) {
		return err
	}
	if chain.ClaimNumber == 0 || b.record.Full {
		if chain.StoredTables, err = b.readStoredTables(ctx); err != nil {
			return err
		}
	}
	var claim *wire.BackupClaim
	var refusal error
	err = b.updateJob(func(state *wire.BackupControlState, record *wire.BackupJobRecord) {
		if claim, refusal = nil, nil; state.PresentTime != 0 {
			now := coordinator.Instant{Age: state.Age, Time: state.PresentTime}
			claim, refusal = chain.MakeClaim(state.Control, now, rand.Uint64(), record.Full)
		}
	})
	switch {
	case err != nil:
		return err
	case refusal != nil:
		return repository.NewError(client.ErrConditionFailed, "%v", refusal)
	case claim == nil:
		return errNoTime
	}
	if err := b.updatePredecessors(ctx, claim); err != nil {
		return err
	}
	// This node may learn of cluster version 5 later than the one that has stored a claim.
	if chain.ClaimNumber == 0 && !b.service.hasVersion5() {
		claim.Number = 0
	} else if err := b.repository.WriteClaim(ctx, b.getChainID(), claim); err != nil {
		return err
	}
	b.claim = claim
	return b.updateJob(func(_ *wire.BackupControlState, record *wire.BackupJobRecord) {
		record.Job.BackupId = repository.BackupID{Table: id.Table(b.table.Id), Sequence: claim.Sequence}.String()
		parentSequence, precedingSequence := chain.SelectParent(claim, record.Full)
		// Retention does not spare the objects of a checkpoint that another backup has followed.
		if record.ParentSequence != parentSequence || record.GetPrecedingSequence() != precedingSequence {
			record.Checkpoint = nil
		}
		record.ParentSequence, record.PrecedingSequence = parentSequence, &precedingSequence
	})
}

// updatePredecessors adds the backup from which the table was restored, and removes those that have no manifest left.
func (b *backupJob) updatePredecessors(ctx context.Context, claim *wire.BackupClaim) error {
	listed := claim.Predecessors
	origin, err := repository.ParseBackupID(b.table.Settings.GetOrigin().GetBackupId())
	if err == nil && coordinator.FindPredecessor(listed, uint64(origin.Table)) == nil {
		listed = append(listed, &wire.BackupPredecessor{TableId: uint64(origin.Table), Sequence: origin.Sequence, Age: claim.Age})
	}
	claim.Predecessors = nil
	for _, predecessor := range listed {
		exists, err := b.repository.GetManifestDirectory(id.Table(predecessor.TableId)).
			HasObjects(ctx, repository.SequenceRange{Last: predecessor.Sequence})
		if err != nil {
			return err
		}
		if exists {
			claim.Predecessors = append(claim.Predecessors, predecessor)
		}
	}
	return nil
}

// confirmClaim fails if another job has written to the chain since this one got its sequence.
func (b *backupJob) confirmClaim(ctx context.Context) error {
	backupID, err := repository.ParseBackupID(b.record.Job.BackupId)
	if err != nil {
		return err
	}
	chain, err := b.readChain(ctx)
	if err != nil {
		return err
	}
	state, err := b.readControlState()
	if err != nil {
		return err
	}
	if err := chain.ConfirmClaim(state.Control, b.record, backupID.Sequence); err != nil {
		return repository.NewError(client.ErrConditionFailed, "%v", err)
	}
	b.claim = chain.Claim
	return nil
}
