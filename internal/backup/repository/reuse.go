package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A marker is the operator's consent that the next restore of one table's backup need not exceed one earlier restore. Absent
// claims are no consent: a lifecycle rule or a new repository has none either.

// formatMarkerName combines the table of backupID and versionEpoch into one number.
func formatMarkerName(backupID BackupID, versionEpoch uint64) string {
	return fmt.Sprint("reuse-", uint64(backupID.Table)<<16|versionEpoch)
}

// ClaimAfterRestore is ClaimVersionEpoch for a cluster whose latest restore of the same original has latestEpoch, which is
// 0 for none. It exceeds that restore unless it consumes its marker.
func (r *Repository) ClaimAfterRestore(
	ctx context.Context, manifest *wire.BackupManifest, generation id.Generation, latestEpoch uint32,
) (uint32, error) {
	backupID, parseErr := ParseBackupID(manifest.BackupId)
	names, err := r.listNames(ctx, claimDirectory, endOfNames)
	if err = errors.Join(parseErr, err); err != nil {
		return 0, err
	}
	marker := formatMarkerName(backupID, uint64(latestEpoch))
	if slices.Contains(names, marker) {
		epoch, err := r.ClaimVersionEpoch(ctx, manifest, generation, GetReservedEpoch(0, generation))
		if err == nil {
			err = r.deleteObject(ctx, claimDirectory+marker)
		}
		return epoch, err
	}
	epoch, err := r.ClaimVersionEpoch(ctx, manifest, generation, GetReservedEpoch(latestEpoch, generation))
	if !errors.Is(err, client.ErrResourceExhausted) || CheckVersionRoom(manifest) != nil {
		return epoch, err
	}
	markers, err := r.listNeededMarkers(ctx, names, generation)
	if err != nil {
		return 0, err
	}
	if latestEpoch != 0 && !slices.Contains(markers, marker) {
		markers = append(markers, marker)
	}
	if len(markers) == 0 {
		return 0, r.makeExhaustionError()
	}
	return 0, NewError(client.ErrResourceExhausted, "the restores from %s, or those of this table into this cluster, have claimed all ranges "+
		"of versions; if no client has used their tables, delete the newest objects in %s and create these empty objects: %s",
		r.url, claimDirectory, claimDirectory+strings.Join(markers, " "+claimDirectory))
}

// listNeededMarkers returns the marker of each table's highest claim in names. Without it, the table's next restore would
// claim above that one, and so exhaust the repository again.
func (r *Repository) listNeededMarkers(ctx context.Context, names []string, generation id.Generation) (markers []string, _ error) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return parseClaimedEpoch(name) == 0 })
	slices.SortFunc(names, func(a, b string) int { return int(parseClaimedEpoch(b)) - int(parseClaimedEpoch(a)) })
	backupIDs := make([][]byte, len(names))
	var group errgroup.Group
	group.SetLimit(maxSummaryReads)
	for index, name := range names {
		group.Go(func() (err error) {
			if backupIDs[index], err = r.readBytes(ctx, claimDirectory+name, nil, int64(len(BackupID{}.String()))); IsObjectError(err) {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	hasMarker := map[id.Table]bool{}
	for index, name := range names {
		backupID, err := ParseBackupID(string(backupIDs[index]))
		if err != nil || hasMarker[backupID.Table] {
			continue
		}
		hasMarker[backupID.Table] = true
		epoch := parseClaimedEpoch(name)
		if epoch%blockSize == 0 {
			epoch -= min(epoch, GetReservedEpoch(0, generation))
		}
		markers = append(markers, formatMarkerName(backupID, epoch))
	}
	return markers, nil
}
