package repository

import (
	"bytes"
	"context"
	"fmt"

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

// DeletePartition deletes every object of a partition of last's table, up to the sequence of last.
func (r *Repository) DeletePartition(ctx context.Context, last BackupID, index uint32) error {
	if err := r.GetPartitionDirectory(last.Table, index).DeleteUnreferenced(ctx, last.Sequence, nil); err != nil {
		return err
	}
	return r.deleteObject(ctx, formatProgressName(id.MakePartition(last.Table, index)))
}
