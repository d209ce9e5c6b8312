package backupserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// verifyInherited advances verifiedFraction towards the request's target, until the deadline.
func (u *upload) verifyInherited(ctx context.Context) error {
	target, getPosition := u.request.TargetFraction, coordinator.ComputePosition
	objects := slices.DeleteFunc(listKeptObjects(u.list), func(object *wire.ObjectReference) bool {
		return object.Sequence == u.backupID.Sequence || getPosition(object) < u.verifiedFraction || getPosition(object) >= target
	})
	slices.SortFunc(objects, func(a, b *wire.ObjectReference) int { return cmp.Compare(getPosition(a), getPosition(b)) })
	for _, object := range objects {
		u.verifiedFraction = getPosition(object)
		// Objects with equal content have one position, and a task must pass at least one position.
		if u.verifiedFraction > getPosition(objects[0]) && time.Now().After(u.deadline) {
			return nil
		}
		if err := u.directory.CheckObject(ctx, object, &u.buffers.Buffers); err != nil {
			return err
		}
		u.verifiedBytes += object.SizeBytes
		u.service.paceTransfer(ctx, int(object.SizeBytes))
	}
	u.verifiedFraction = max(u.verifiedFraction, target)
	return nil
}

// verifySuspects reads the objects, because a listing can be outdated.
func (u *upload) verifySuspects(ctx context.Context) error {
	for _, object := range u.suspectObjects {
		if err := u.directory.CheckObject(ctx, object, &u.buffers.Buffers); err != nil {
			return err
		}
		u.service.paceTransfer(ctx, int(object.SizeBytes))
	}
	return nil
}
