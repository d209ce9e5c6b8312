package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	summaryDirectory = "backups/"
	// endOfNames is above every name in a directory.
	endOfNames = "~"
	// maxSummaryReads bounds the concurrent reads and listings of summaries.
	maxSummaryReads = 32
	// version4Suffix makes release 0.3.0 refuse a manifest. It would misread the rows and the settings of that version.
	version4Suffix = " (cluster version 4)"
)

// BackupID names a backup in its repository. The sequences of one table rise.
type BackupID struct {
	Table    id.Table
	Sequence uint64
}

func (b BackupID) String() string {
	return fmt.Sprintf("%010x-%s", uint64(b.Table), formatSequence(b.Sequence))
}

func (b BackupID) follows(other BackupID) bool {
	return cmp.Or(cmp.Compare(b.Table, other.Table), cmp.Compare(b.Sequence, other.Sequence)) > 0
}

// ParseBackupID reverses BackupID.String.
func ParseBackupID(text string) (BackupID, error) {
	tableText, sequenceText, _ := strings.Cut(text, "-")
	table, tableErr := strconv.ParseUint(tableText, 16, id.TableBits)
	sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 32)
	if tableErr != nil || sequenceErr != nil {
		return BackupID{}, NewError(client.ErrInvalidArgument,
			"backup ID %.64q is malformed; expected one that `keelson backup list` shows", text)
	}
	return BackupID{id.Table(table), sequence}, nil
}

// ListBackups returns the backups of all tables, ordered by table ID and sequence.
func (r *Repository) ListBackups(ctx context.Context) ([]BackupID, error) {
	return r.listSummaries(ctx, "")
}

// ListTableBackups is ListBackups for one table.
func (r *Repository) ListTableBackups(ctx context.Context, table id.Table) ([]BackupID, error) {
	return r.listSummaries(ctx, fmt.Sprintf("%010x-", uint64(table)))
}

func (r *Repository) listSummaries(ctx context.Context, prefix string) ([]BackupID, error) {
	names, err := r.listSorted(ctx, listing{directory: summaryDirectory, prefix: prefix, delimiter: "/"})
	var backups []BackupID
	for _, name := range names {
		// A directory also has the temporary files of unfinished writes.
		if backupID, err := ParseBackupID(name); err == nil && backupID.String() == name {
			backups = append(backups, backupID)
		}
	}
	return backups, err
}

// listTableIDs returns, in order, every table with a backup, and perhaps others. S3 can group the summaries by table.
// A compatible server may not, but every backup also has its table's directory.
func (r *Repository) listTableIDs(ctx context.Context) (tables []id.Table, _ error) {
	names, err := r.listNames(ctx, "tables/", endOfNames)
	if err != nil {
		return nil, err
	}
	groups, _ := r.listSorted(ctx, listing{directory: summaryDirectory, delimiter: "-"})
	for _, name := range append(names, groups...) {
		text, _, _ := strings.Cut(name, "-")
		if table, err := strconv.ParseUint(text, 16, id.TableBits); err == nil {
			tables = append(tables, id.Table(table))
		}
	}
	slices.Sort(tables)
	return slices.Compact(tables), nil
}

// listBackupsByTable returns the backups of each table from first on that has any, in order. It may end once it has more than
// maxCount backups that are not below first.
func (r *Repository) listBackupsByTable(ctx context.Context, first BackupID, maxCount int) (backupsByTable [][]BackupID, err error) {
	count := 0
	addBackups := func(backups []BackupID) {
		for _, backupID := range backups {
			if first.follows(backupID) {
				continue
			}
			if count == 0 || backupsByTable[len(backupsByTable)-1][0].Table != backupID.Table {
				backupsByTable = append(backupsByTable, nil)
			}
			backupsByTable[len(backupsByTable)-1] = append(backupsByTable[len(backupsByTable)-1], backupID)
			count++
		}
	}
	if !r.listsByPrefix {
		backups, err := r.ListBackups(ctx)
		addBackups(backups)
		return backupsByTable, err
	}
	tables, err := r.listTableIDs(ctx)
	tables = slices.DeleteFunc(tables, func(table id.Table) bool { return table < first.Table })
	// The batches grow, so that a page lists few tables that it does not need.
	for batchLength := 1; err == nil && len(tables) > 0 && count <= maxCount; batchLength *= 4 {
		listed := make([][]BackupID, min(batchLength, len(tables)))
		var group errgroup.Group
		group.SetLimit(maxSummaryReads)
		for index, table := range tables[:len(listed)] {
			group.Go(func() (err error) {
				listed[index], err = r.ListTableBackups(ctx, table)
				return err
			})
		}
		err, tables = group.Wait(), tables[len(listed):]
		addBackups(slices.Concat(listed...))
	}
	return backupsByTable, err
}

// ReadSummary fails with an *ObjectError if the backup does not exist.
func (r *Repository) ReadSummary(ctx context.Context, backupID BackupID) (*wire.BackupSummary, error) {
	summary, name := &wire.BackupSummary{}, summaryDirectory+backupID.String()
	if err := r.readPlainMessage(ctx, name, summary); err != nil {
		return nil, err
	}
	if summary.Backup.GetId() != backupID.String() {
		return nil, newDamageError(name, fmt.Errorf("it describes backup %.64q", summary.Backup.GetId()))
	}
	return summary, nil
}

// ReadSummaries returns the summary of each of backups or nil, and a problem for each damaged or unreadable one. Retention
// may have deleted the others since the listing.
func (r *Repository) ReadSummaries(
	ctx context.Context, backups []BackupID,
) (summaries []*wire.BackupSummary, problems []string, _ error) {
	results, errs := make([]*wire.BackupSummary, len(backups)), make([]error, len(backups))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSummaryReads)
	for index, backupID := range backups {
		group.Go(func() error {
			if results[index], errs[index] = r.ReadSummary(ctx, backupID); IsObjectError(errs[index]) {
				return nil
			}
			return errs[index]
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for _, err := range errs {
		if err != nil && !errors.Is(err, errMissing) {
			problems = append(problems, err.Error())
		}
	}
	return results, problems, nil
}

// WriteSummary completes a backup. It may be repeated, and replaces no other summary.
func (r *Repository) WriteSummary(ctx context.Context, summary *wire.BackupSummary) error {
	name := summaryDirectory + summary.Backup.Id
	err := r.writePlainMessage(ctx, name, summary, true)
	if !errors.Is(err, errExists) {
		return err
	}
	existing := &wire.BackupSummary{}
	if err := r.readPlainMessage(ctx, name, existing); err != nil || proto.Equal(existing, summary) {
		return err
	}
	return NewError(client.ErrAlreadyExists,
		"%s has another backup %s; a copy of this cluster writes to it", r.url, summary.Backup.Id)
}

// DeleteSummary makes a backup cease to exist. It must precede the deletion of the backup's manifest.
func (r *Repository) DeleteSummary(ctx context.Context, backupID BackupID) error {
	return r.deleteObject(ctx, summaryDirectory+backupID.String())
}

// FindClusterVersion returns the cluster version that a restore of manifest needs.
func FindClusterVersion(manifest *wire.BackupManifest) id.ClusterVersion {
	version := id.ClusterVersion4
	for _, backedUp := range manifest.Partitions {
		version = max(version, id.ClusterVersion(backedUp.ClusterVersion))
	}
	return version
}

// FormatManifestID returns the BackupId to store in a manifest.
func FormatManifestID(backupID BackupID) string { return backupID.String() + version4Suffix }

// GetLeafIndex returns the index of manifest.Partitions[position].
func GetLeafIndex(manifest *wire.BackupManifest, position int) uint32 {
	if len(manifest.LeafIndexes) == 0 {
		return uint32(position)
	}
	return manifest.LeafIndexes[position]
}

// IteratePartitions yields the partitions of manifest, which may be nil, with their indexes.
func IteratePartitions(manifest *wire.BackupManifest) iter.Seq2[uint32, *wire.PartitionBackup] {
	return func(yield func(uint32, *wire.PartitionBackup) bool) {
		for position, backedUp := range manifest.GetPartitions() {
			if !yield(GetLeafIndex(manifest, position), backedUp) {
				return
			}
		}
	}
}

// ReadBackup returns the summary and the manifest of a backup.
func (r *Repository) ReadBackup(ctx context.Context, backupID BackupID) (*wire.BackupSummary, *wire.BackupManifest, error) {
	summary, err := r.ReadSummary(ctx, backupID)
	if err != nil {
		return nil, nil, err
	}
	manifest := &wire.BackupManifest{}
	if err := r.GetManifestDirectory(backupID.Table).ReadMessage(ctx, summary.Manifest, manifest); err != nil {
		return summary, nil, err
	}
	manifest.BackupId = strings.TrimSuffix(manifest.BackupId, version4Suffix)
	if count := len(manifest.Partitions); manifest.BackupId != summary.Backup.Id || count != int(summary.Backup.PartitionCount) ||
		count != cmp.Or(len(manifest.LeafIndexes), count) {
		return summary, nil, newDamageError(summaryDirectory+summary.Backup.Id, errors.New("it does not match its manifest"))
	}
	return summary, manifest, nil
}
