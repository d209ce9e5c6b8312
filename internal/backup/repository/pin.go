package repository

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A pin tells the retention of the original table, which may be in another cluster, that a restore needs a backup.

const pinDirectory = "pins/"

// Pin is the name of a pin's object.
type Pin string

// MakePin identifies a restore by its version epoch, which is known before its table exists.
func MakePin(origin *keelsonv1.TableOrigin) Pin {
	return Pin(fmt.Sprintf("%s%s.%d", pinDirectory, origin.GetBackupId(), origin.GetVersionEpoch()))
}

// PinBackup records that a restore is reading a backup. It may be repeated. session is nil once the table exists, and an
// existing pin then keeps its owner.
func (r *Repository) PinBackup(ctx context.Context, pin Pin, session *wire.Session) error {
	if err := r.writeBytes(ctx, string(pin), encodePinOwner(session), session == nil); !errors.Is(err, errExists) {
		return err
	}
	return nil
}

// IsPinOwner reports whether an attempt of the call with session has written pin.
func (r *Repository) IsPinOwner(ctx context.Context, pin Pin, session *wire.Session) (bool, error) {
	owner := encodePinOwner(session)
	content, err := r.readBytes(ctx, string(pin), nil, int64(len(owner)))
	if IsObjectError(err) {
		return false, nil
	}
	return err == nil && session.GetId() != 0 && bytes.Equal(content, owner), err
}

func encodePinOwner(session *wire.Session) []byte {
	return fmt.Appendf(nil, "%016x-%d", session.GetId(), session.GetSequence())
}

// UnpinOtherAttempts deletes the pins that the attempts of the call with session have left, except that of the table with origin.
func (r *Repository) UnpinOtherAttempts(ctx context.Context, origin *keelsonv1.TableOrigin, session *wire.Session) error {
	if session.GetId() == 0 {
		return nil
	}
	names, err := r.listPinNames(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		pin := Pin(pinDirectory + name)
		if pin == MakePin(origin) {
			continue
		}
		isOwner, err := r.IsPinOwner(ctx, pin, session)
		if isOwner {
			err = r.UnpinBackup(ctx, pin)
		}
		if err != nil && !IsObjectError(err) {
			return err
		}
	}
	return nil
}

// listPinNames omits the temporary files of unfinished writes to a directory.
func (r *Repository) listPinNames(ctx context.Context) ([]string, error) {
	names, err := r.listNames(ctx, pinDirectory, endOfNames)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".tmp") }), err
}

// UnpinBackup reverses PinBackup.
func (r *Repository) UnpinBackup(ctx context.Context, pin Pin) error {
	return r.deleteObject(ctx, string(pin))
}

// ListPinnedBackups returns the IDs of the backups with an incomplete restore.
func (r *Repository) ListPinnedBackups(ctx context.Context) ([]string, error) {
	names, err := r.listPinNames(ctx)
	for index, name := range names {
		names[index], _, _ = strings.Cut(name, ".")
	}
	return names, err
}

// DeleteUnpinnedSummary is DeleteSummary unless the backup has a pin. A restore writes its pin and then reads the summary, so
// the pins are listed again afterwards, and the summary is written back if it has one.
func (r *Repository) DeleteUnpinnedSummary(ctx context.Context, backupID BackupID) (isDeleted bool, _ error) {
	const retryDelay = time.Second
	if pinnedIDs, err := r.ListPinnedBackups(ctx); err != nil || slices.Contains(pinnedIDs, backupID.String()) {
		return false, err
	}
	summary, err := r.ReadSummary(ctx, backupID)
	if err != nil && !IsObjectError(err) {
		return false, err
	}
	deletionErr := r.DeleteSummary(ctx, backupID)
	ctx = context.WithoutCancel(ctx)
	for deadline := time.Now().Add(transferTimeout); ; time.Sleep(retryDelay) {
		pinnedIDs, err := r.ListPinnedBackups(ctx)
		isPinned := slices.Contains(pinnedIDs, backupID.String())
		if isPinned && summary != nil {
			err = r.WriteSummary(ctx, summary)
		}
		if err == nil || time.Now().After(deadline) {
			return !isPinned, cmp.Or(deletionErr, err)
		}
	}
}
