package repository

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The high 16 bits of a version or an activation number are the table's version epoch plus the partition's recovery
// count. A forced recovery under the manager's generation g sets that count just above g*blockSize. A restored table starts
// in a block above all that the original and the earlier restores can have reached, even after a further manager rebuild.
//
// A table that descends from many restores has no such block above it, in any repository. Its restore claims the next
// single epoch instead, which only a later forced recovery of an earlier table can pass.

const (
	claimDirectory = "restores/"
	// epochClaimPrefix begins the name of a claim of a single epoch.
	epochClaimPrefix = "epoch-"
	blockSize        = 1 << (64 - partition.VersionIndexBits - id.EpochBits)
	blockLimit       = partition.VersionEpochLimit / blockSize
)

// countReachableBlocks returns the number of blocks from a table's version epoch on that it can use in generation and the next.
func countReachableBlocks(generation id.Generation) uint64 {
	return uint64(generation>>id.NonceBits) + 2
}

// GetReservedEpoch returns the highest epoch that the claims of a table with versionEpoch name, if it is restored in generation.
func GetReservedEpoch(versionEpoch uint32, generation id.Generation) uint64 {
	if versionEpoch%blockSize != 0 {
		return uint64(versionEpoch)
	}
	return uint64(versionEpoch) + (countReachableBlocks(generation)-1)*blockSize
}

// CountClaimedEpochs returns the size of the range that ClaimVersionEpoch has claimed if it returns versionEpoch.
func CountClaimedEpochs(versionEpoch uint32, generation id.Generation) uint32 {
	if versionEpoch%blockSize != 0 {
		return 1
	}
	return uint32(countReachableBlocks(generation) * blockSize)
}

// ClaimVersionEpoch returns the version epoch for a restore of manifest into a cluster whose manager has generation. No
// other restore from the repository gets it. reservedEpoch is a result of GetReservedEpoch, and counts as an earlier claim.
func (r *Repository) ClaimVersionEpoch(
	ctx context.Context, manifest *wire.BackupManifest, generation id.Generation, reservedEpoch uint64,
) (uint32, error) {
	var first uint64
	for _, backedUp := range manifest.Partitions {
		reachableCount := countReachableBlocks(id.ConfigurationNumber(backedUp.LastEntry.GetNumber()).GetGeneration())
		first = max(first, backedUp.CutVersion>>partition.VersionIndexBits/blockSize+reachableCount)
	}
	blockCount := countReachableBlocks(generation)
	needsSingleEpoch := first+blockCount > blockLimit
	for ; ; first += blockCount {
		names, err := r.listNames(ctx, claimDirectory, endOfNames)
		if err != nil {
			return 0, err
		}
		for _, name := range names {
			reservedEpoch = max(reservedEpoch, parseClaimedEpoch(name))
		}
		if needsSingleEpoch {
			return r.claimSingleEpoch(ctx, manifest, reservedEpoch)
		}
		if reservedEpoch != 0 {
			first = max(first, reservedEpoch/blockSize+1)
		}
		if first+blockCount > blockLimit {
			return 0, r.makeExhaustionError()
		}
		// The highest block is claimed first, so that concurrent restores start above the range instead of splitting it.
		for end := first + blockCount; end > first && err == nil; end-- {
			err = r.writeBytes(ctx, formatClaimName(end-1), []byte(manifest.BackupId), true)
		}
		if err == nil {
			return uint32(first * blockSize), nil
		}
		if !errors.Is(err, errExists) {
			return 0, err
		}
	}
}

func (r *Repository) makeExhaustionError() error {
	return NewError(client.ErrResourceExhausted, "the restores from %s have claimed all ranges of versions; "+
		"delete the newest objects in %s, if no client has used their tables", r.url, claimDirectory)
}

// parseClaimedEpoch returns the first epoch of a claim, or 0 for any other name.
func parseClaimedEpoch(name string) uint64 {
	text, isSingle := strings.CutPrefix(name, epochClaimPrefix)
	number, err := strconv.ParseUint(text, 10, 16)
	switch {
	case err != nil:
		return 0
	case isSingle:
		return number
	default:
		return number * blockSize
	}
}

// getNextSingleEpoch skips the first epoch of a block, so that an epoch tells the kind of its claim.
func getNextSingleEpoch(epoch uint64) uint64 {
	if (epoch+1)%blockSize == 0 {
		return epoch + 2
	}
	return epoch + 1
}

func findHighestEpoch(manifest *wire.BackupManifest) (epoch uint64) {
	for _, backedUp := range manifest.Partitions {
		epoch = max(epoch, backedUp.CutVersion>>partition.VersionIndexBits)
	}
	return epoch
}

// CheckVersionRoom fails if no restore of manifest could issue versions above those of its table.
func CheckVersionRoom(manifest *wire.BackupManifest) error {
	if epoch := findHighestEpoch(manifest); getNextSingleEpoch(epoch) >= partition.VersionEpochLimit {
		return NewError(client.ErrResourceExhausted, "backup %s cannot be restored: restores and forced recoveries have raised "+
			"the table's version epoch to %d, and the limit is %d; `keelson export` and `keelson import` copy its items to a new table",
			manifest.BackupId, epoch, partition.VersionEpochLimit-1)
	}
	return nil
}

// claimSingleEpoch takes the highest epoch of the existing claims.
func (r *Repository) claimSingleEpoch(ctx context.Context, manifest *wire.BackupManifest, reservedEpoch uint64) (uint32, error) {
	if err := CheckVersionRoom(manifest); err != nil {
		return 0, err
	}
	epoch := max(findHighestEpoch(manifest), reservedEpoch)
	for epoch = getNextSingleEpoch(epoch); epoch < partition.VersionEpochLimit; epoch = getNextSingleEpoch(epoch) {
		if err := r.writeBytes(ctx, formatEpochClaimName(epoch), []byte(manifest.BackupId), true); !errors.Is(err, errExists) {
			return uint32(epoch), err
		}
	}
	return 0, r.makeExhaustionError()
}

// ReleaseVersionEpoch reverses a ClaimVersionEpoch whose table has certainly not been created.
func (r *Repository) ReleaseVersionEpoch(ctx context.Context, epoch uint32, generation id.Generation) (err error) {
	if epoch%blockSize != 0 {
		return r.deleteObject(ctx, formatEpochClaimName(uint64(epoch)))
	}
	for offset := range countReachableBlocks(generation) {
		err = errors.Join(err, r.deleteObject(ctx, formatClaimName(uint64(epoch)/blockSize+offset)))
	}
	return err
}

func formatClaimName(block uint64) string { return fmt.Sprintf("%s%04d", claimDirectory, block) }

func formatEpochClaimName(epoch uint64) string {
	return fmt.Sprint(claimDirectory, epochClaimPrefix, epoch)
}
