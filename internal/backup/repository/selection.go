package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// TableBackups describes the backups of one table ID.
type TableBackups struct {
	// Newest is the last of All, which is in order.
	Newest BackupID
	All    []BackupID
	// Summary is the newest intact one, or nil.
	Summary *wire.BackupSummary
	// Damage is the *ObjectError of the summary of Newest, or nil.
	Damage error
}

// DescribeTables returns an element for each table ID with a backup.
func (r *Repository) DescribeTables(ctx context.Context) (tables []*TableBackups, _ error) {
	backupsByTable, err := r.listBackupsByTable(ctx, BackupID{}, math.MaxInt)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxSummaryReads)
	for _, backups := range slices.Backward(backupsByTable) {
		table := &TableBackups{Newest: backups[len(backups)-1], All: backups}
		tables = append(tables, table)
		group.Go(func() (err error) {
			for _, backupID := range slices.Backward(backups) {
				if table.Summary, err = r.ReadSummary(ctx, backupID); !IsObjectError(err) {
					return err
				}
				table.Damage = cmp.Or(table.Damage, err)
			}
			return nil
		})
	}
	return tables, group.Wait()
}

// ListPage returns the first count backups from first on. Unless tableName is empty, it omits those of tables with another name.
func (r *Repository) ListPage(ctx context.Context, tableName string, first BackupID, count int) (backups []BackupID, _ error) {
	if tableName == "" {
		backupsByTable, err := r.listBackupsByTable(ctx, first, count)
		backups = slices.Concat(backupsByTable...)
		return backups[:min(count, len(backups))], err
	}
	tables, err := r.DescribeTables(ctx)
	for _, table := range slices.Backward(tables) {
		if table.Summary == nil || table.Summary.Backup.Table == tableName {
			backups = append(backups, table.All...)
		}
	}
	backups = slices.DeleteFunc(backups, first.follows)
	return backups[:min(count, len(backups))], err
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
	tables, err := r.DescribeTables(ctx)
	if err != nil {
		return BackupID{}, err
	}
	tablesByName := map[string][]*TableBackups{}
	for _, table := range tables {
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
			"%s has backups of the tables %q; name one of them, or a backup ID. A restore under another name needs the ID (--backup)", r.url, names)
	}
	return selectNewest(tablesByName[tableName])
}

// selectNewest takes the tables of one name, and selects the one that has taken over or was restored from the newest backups of
// all others. The clocks of two clusters cannot decide.
func selectNewest(tables []*TableBackups) (BackupID, error) {
	supersededSequences := map[id.Table]uint64{}
	for _, table := range tables {
		for _, listed := range table.Summary.Predecessors {
			supersededSequences[id.Table(listed.TableId)] = max(supersededSequences[id.Table(listed.TableId)], listed.Sequence)
		}
	}
	var candidates []BackupID
	for _, table := range tables {
		if table.Newest.Sequence > supersededSequences[table.Newest.Table] {
			if candidates = append(candidates, table.Newest); table.Damage != nil {
				return BackupID{}, table.explainDamage()
			}
		}
	}
	if len(candidates) != 1 {
		return BackupID{}, NewError(client.ErrConditionFailed, "several tables with the name %q have backups, and none supersedes "+
			"the others; select one with --backup ID, such as one of %v", tables[0].Summary.Backup.Table, candidates)
	}
	return candidates[0], nil
}

func (t *TableBackups) explainDamage() error {
	problem, _ := errors.AsType[*ObjectError](t.Damage)
	return &ObjectError{problem.name, fmt.Errorf("%w. It may be the newest backup; select another with --backup ID", problem.cause)}
}
