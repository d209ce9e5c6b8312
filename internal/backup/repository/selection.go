package repository

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// TableBackups describes the backups of one table ID.
type TableBackups struct {
	// Newest is the backup with the highest sequence.
	Newest BackupID
	// Summary is the newest intact one, or nil.
	Summary *wire.BackupSummary
	// ReadError is an error other than an *ObjectError that has ended the search for Summary.
	ReadError error
	// damage is nil if Summary is that of Newest.
	damage error
}

// DescribeTables returns an element for each table ID of backups, which is a result of ListBackups.
func (r *Repository) DescribeTables(ctx context.Context, backups []BackupID) (tables []*TableBackups) {
	var table *TableBackups
	for _, backupID := range slices.Backward(backups) {
		if table == nil || table.Newest.Table != backupID.Table {
			table = &TableBackups{Newest: backupID}
			tables = append(tables, table)
		}
		if table.Summary != nil || table.ReadError != nil {
			continue
		}
		var err error
		if table.Summary, err = r.ReadSummary(ctx, backupID); !IsObjectError(err) {
			table.ReadError = err
		}
		if backupID == table.Newest {
			table.damage = err
		}
	}
	return tables
}

// RequireBackup fails with client.ErrNotFound if the backup does not exist. It accepts a damaged summary.
func (r *Repository) RequireBackup(ctx context.Context, backupID BackupID) error {
	switch _, err := r.ReadSummary(ctx, backupID); {
	case errors.Is(err, errMissing):
		return NewError(client.ErrNotFound,
			"%s has no backup %s: object %s%s is missing", r.url, backupID, summaryDirectory, backupID)
	case IsObjectError(err):
		return nil
	default:
		return err
	}
}

// SelectBackup returns the backup with backupID, or else the newest one. If the repository has backups of several table
// names, that is the newest one of tableName. A damaged summary that could be the newest is an error.
func (r *Repository) SelectBackup(ctx context.Context, backupID, tableName string) (BackupID, error) {
	if backupID != "" {
		selected, err := ParseBackupID(backupID)
		if err == nil {
			err = r.RequireBackup(ctx, selected)
		}
		return selected, err
	}
	backups, err := r.ListBackups(ctx)
	if err != nil {
		return BackupID{}, err
	}
	tablesByName := map[string][]*TableBackups{}
	for _, table := range r.DescribeTables(ctx, backups) {
		if table.ReadError != nil {
			return BackupID{}, table.ReadError
		}
		if table.Summary == nil {
			return BackupID{}, table.explainDamage()
		}
		name := table.Summary.Backup.Table
		tablesByName[name] = append(tablesByName[name], table)
	}
	names := slices.Sorted(maps.Keys(tablesByName))
	switch {
	case len(names) == 0:
		return BackupID{}, NewError(client.ErrNotFound, "%s has no complete backup: %s has no object", r.url, summaryDirectory)
	case len(names) == 1:
		tableName = names[0]
	case tablesByName[tableName] == nil:
		return BackupID{}, NewError(client.ErrInvalidArgument,
			"%s has backups of the tables %q; name one of them, or a backup ID", r.url, names)
	}
	return selectNewest(tablesByName[tableName])
}

// selectNewest takes the tables of one name. Their clocks decide only between backups of which none lists another.
func selectNewest(tables []*TableBackups) (BackupID, error) {
	isSuperseded := map[BackupID]bool{}
	for _, table := range tables {
		for _, predecessor := range table.Summary.Predecessors {
			isSuperseded[BackupID{id.Table(predecessor.TableId), predecessor.Sequence}] = true
		}
	}
	// Only summaries that were merged from several repositories can all list each other.
	if latest := slices.DeleteFunc(slices.Clone(tables), func(t *TableBackups) bool { return isSuperseded[t.Newest] }); len(latest) > 0 {
		tables = latest
	}
	for _, table := range tables {
		if table.damage != nil {
			return BackupID{}, table.explainDamage()
		}
	}
	return slices.MaxFunc(tables, func(a, b *TableBackups) int {
		return a.Summary.Backup.Time.AsTime().Compare(b.Summary.Backup.Time.AsTime())
	}).Newest, nil
}

func (t *TableBackups) explainDamage() error {
	problem, _ := errors.AsType[*ObjectError](t.damage)
	return &ObjectError{problem.name, fmt.Errorf("%w. It may be the newest backup; select another with --backup ID", problem.cause)}
}
