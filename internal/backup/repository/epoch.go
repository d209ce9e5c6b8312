package repository

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The high 16 bits of a version or an activation number are the table's version epoch plus the partition's recovery
// count. A forced recovery under the manager's generation g sets that count just above g*blockSize. A restored table starts
// in a block above all that the original and the earlier restores can have reached, even after a further manager rebuild.

const (
	claimDirectory = "restores/"
	blockSize      = 1 << (64 - partition.VersionIndexBits - id.EpochBits)
	blockLimit     = partition.VersionEpochLimit / blockSize
)

// countReachableBlocks returns the number of blocks from a table's version epoch on that it can use in generation and the next.
func countReachableBlocks(generation id.Generation) uint64 {
	return uint64(generation>>id.NonceBits) + 2
}

// ClaimVersionEpoch returns the version epoch for a restore of manifest into a cluster whose manager has generation. No
// other restore from the repository gets it.
func (r *Repository) ClaimVersionEpoch(
	ctx context.Context, manifest *wire.BackupManifest, generation id.Generation,
) (uint32, error) {
	var first uint64
	for _, backedUp := range manifest.Partitions {
		reachableCount := countReachableBlocks(id.ConfigurationNumber(backedUp.LastEntry.GetNumber()).GetGeneration())
		first = max(first, backedUp.CutVersion>>partition.VersionIndexBits/blockSize+reachableCount)
	}
	names, err := r.listNames(ctx, claimDirectory, endOfNames)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		if claimed, err := strconv.ParseUint(name, 10, id.EpochBits); err == nil {
			first = max(first, claimed+1)
		}
	}
	for block := first; block < first+countReachableBlocks(generation); block++ {
		if block >= blockLimit {
			return 0, NewError(client.ErrResourceExhausted, "the restores from %s have claimed all %d ranges of versions; "+
				"delete the newest objects in %s, if no client has used their tables", r.url, blockLimit, claimDirectory)
		}
		err := r.writeBytes(ctx, formatClaimName(block), []byte(manifest.BackupId), true)
		if errors.Is(err, errExists) {
			first = block + 1
		} else if err != nil {
			return 0, err
		}
	}
	return uint32(first * blockSize), nil
}

// ReleaseVersionEpoch reverses a ClaimVersionEpoch whose table has certainly not been created.
func (r *Repository) ReleaseVersionEpoch(ctx context.Context, epoch uint32, generation id.Generation) (err error) {
	for offset := range countReachableBlocks(generation) {
		err = errors.Join(err, r.deleteObject(ctx, formatClaimName(uint64(epoch)/blockSize+offset)))
	}
	return err
}

func formatClaimName(block uint64) string { return fmt.Sprintf("%s%04d", claimDirectory, block) }
