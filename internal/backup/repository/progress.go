package repository

import (
	"bytes"
	"context"
	"fmt"
	"path"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Each partition has one object with the result of its latest task. It needs no primary and no coordinator, so the end of
// a term loses no upload. No backup refers to it.

func formatProgressName(partitionID id.Partition) string {
	return fmt.Sprintf("progress/%010x/%d", uint64(partitionID.GetTable()), partitionID.GetIndex())
}

// SaveProgress stores the result of the task with input.
func (r *Repository) SaveProgress(ctx context.Context, partitionID id.Partition, input []byte, result *wire.BackupTaskResult) error {
	progress := &wire.BackupTaskProgress{
		InputChecksum: computeChecksum(input), Result: result.Partition, TransferredBytes: result.TransferredBytes,
	}
	return r.writePlainMessage(ctx, formatProgressName(partitionID), progress, false)
}

// ReadProgress returns nil unless the latest SaveProgress had the same input, and its object can be read.
func (r *Repository) ReadProgress(ctx context.Context, partitionID id.Partition, input []byte) *wire.BackupTaskProgress {
	progress := &wire.BackupTaskProgress{}
	err := r.readPlainMessage(ctx, formatProgressName(partitionID), progress)
	if err != nil || !bytes.Equal(progress.InputChecksum, computeChecksum(input)) {
		return nil
	}
	return progress
}

// ListTableDirectories returns the names of the directories of a table's partitions and manifests, in order.
func (r *Repository) ListTableDirectories(ctx context.Context, table id.Table) ([]string, error) {
	return r.listNames(ctx, fmt.Sprintf("tables/%010x/", uint64(table)), endOfNames)
}

// DeleteDirectory deletes the objects in sequences from one directory of table, and the progress object.
func (r *Repository) DeleteDirectory(ctx context.Context, table id.Table, sequences SequenceRange, name string) error {
	if err := r.deleteObject(ctx, fmt.Sprintf("progress/%010x/%s", uint64(table), name)); err != nil {
		return err
	}
	directory := r.getDirectory(table, name)
	err := directory.DeleteUnreferenced(ctx, sequences, nil)
	if err == nil && r.directory != "" {
		_ = r.deleteObject(ctx, path.Clean(directory.prefix)) // It fails if later objects remain.
	}
	return err
}
