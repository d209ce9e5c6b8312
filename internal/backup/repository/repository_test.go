package repository

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func openDirectory(t *testing.T, key []byte) *Repository {
	opened, err := Open(t.Context(), &keelsonv1.BackupLocation{Url: "file://" + t.TempDir(), EncryptionKey: key}, true)
	testutil.RequireNoError(t, err)
	return opened
}

func TestInvalidURLIsRefusedAndNotQuoted(t *testing.T) {
	for _, text := range []string{
		"", "/secret", "file://secret/path", "file:secret", "file:///path?key=secret", "file:///path#secret", "gs://secret", "s3:///secret",
		"s3://user:secret@bucket", "s3://bucket?secret_key=secret", "s3://bucket?endpoint=http://user:secret@host", "s3://bucket/%secret",
		"s3://bucket?endpoint=http://host&endpoint=http://user:secret@host",
	} {
		if _, err := parseURL(text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("the result for %q is %v, expected an error without the secret", text, err)
		}
	}
}

func TestObjectOfOtherSizeOrDirectoryIsDamaged(t *testing.T) {
	r := openDirectory(t, make([]byte, KeyBytes))
	directory, other := r.GetPartitionDirectory(1, 0), r.GetPartitionDirectory(1, 1)
	reference, err := directory.WriteMessage(t.Context(), 1, &wire.EntryIdentity{Index: 7})
	testutil.RequireNoError(t, err)
	decoded := &wire.EntryIdentity{}
	testutil.RequireNoError(t, directory.ReadMessage(t.Context(), reference, decoded))
	testutil.RequireEqual(t, decoded.Index, 7)
	stored, err := r.readBytes(t.Context(), directory.prefix+formatName(reference), nil, maxObjectBytes)
	testutil.RequireNoError(t, err)
	requireDamage := func(target Directory, content []byte) {
		t.Helper()
		testutil.RequireNoError(t, r.writeBytes(t.Context(), target.prefix+formatName(reference), content, false))
		testutil.RequireEqual(t, client.GetCode(target.ReadMessage(t.Context(), reference, decoded)), client.ErrDataLoss)
	}
	requireDamage(other, stored)
	requireDamage(directory, nil)
	requireDamage(directory, stored[:len(stored)-1])
	requireDamage(directory, append(stored, 0))
}

func TestDeletionSparesKeptAndNewerObjects(t *testing.T) {
	r := openDirectory(t, nil)
	directory, neighbor := r.GetPartitionDirectory(1, 1), r.GetPartitionDirectory(1, 10)
	var references []*wire.ObjectReference
	for sequence := range uint64(12) {
		reference, err := directory.WriteMessage(t.Context(), sequence, &wire.ObjectList{})
		testutil.RequireNoError(t, err)
		references = append(references, reference)
	}
	_, err := neighbor.WriteMessage(t.Context(), 0, &wire.ObjectList{})
	testutil.RequireNoError(t, errors.Join(err, directory.DeleteUnreferenced(t.Context(), SequenceRange{2, 9}, references[3:4])))
	for sequence, reference := range references {
		exists := directory.ReadMessage(t.Context(), reference, &wire.ObjectList{}) == nil
		testutil.RequireValue(t, fmt.Sprint("the existence of object ", sequence), exists, sequence < 2 || sequence == 3 || sequence > 9)
	}
	testutil.RequireNoError(t, neighbor.ReadMessage(t.Context(), references[0], &wire.ObjectList{}))
}

func TestSummaryIsNeverReplaced(t *testing.T) {
	r := openDirectory(t, nil)
	summary := &wire.BackupSummary{Backup: &keelsonv1.Backup{Id: BackupID{1, 1}.String()}}
	testutil.RequireNoError(t, errors.Join(r.WriteSummary(t.Context(), summary), r.WriteSummary(t.Context(), summary)))
	summary.Age++
	testutil.RequireEqual(t, client.GetCode(r.WriteSummary(t.Context(), summary)), client.ErrAlreadyExists)
}

func TestSelectionNeedsNameAmongSeveralTables(t *testing.T) {
	r := openDirectory(t, nil)
	addBackup := func(backupID BackupID, table string, predecessors ...*wire.BackupPredecessor) {
		testutil.RequireNoError(t, r.WriteSummary(t.Context(), &wire.BackupSummary{
			Backup: &keelsonv1.Backup{Id: backupID.String(), Table: table}, Predecessors: predecessors,
		}))
	}
	requireSelection := func(table string, expected BackupID) {
		t.Helper()
		selected, err := r.SelectBackup(t.Context(), "", table)
		testutil.RequireEqual(t, selected, expected)
		testutil.RequireEqual(t, err == nil, expected != BackupID{})
	}
	requireSelection("", BackupID{})
	addBackup(BackupID{9, 5}, "a")
	addBackup(BackupID{3, 9}, "a", &wire.BackupPredecessor{TableId: 9, Sequence: 4})
	requireSelection("a", BackupID{})
	addBackup(BackupID{3, 10}, "a", &wire.BackupPredecessor{TableId: 9, Sequence: 6})
	requireSelection("copy", BackupID{3, 10})
	addBackup(BackupID{4, 1}, "b")
	requireSelection("copy", BackupID{})
	requireSelection("a", BackupID{3, 10})
}

func TestRestoresClaimDisjointVersions(t *testing.T) {
	r, generation := openDirectory(t, nil), id.Generation(0).MakeNext(1)
	manifest := &wire.BackupManifest{
		Partitions: []*wire.PartitionBackup{{LastEntry: &wire.EntryIdentity{Number: uint64(id.MakeNumber(generation, 1))}}},
	}
	// The first epoch is that of the original.
	epochs := make([]uint32, 9)
	var group errgroup.Group
	for index := 1; index < len(epochs); index++ {
		group.Go(func() (err error) {
			epochs[index], err = r.ClaimVersionEpoch(t.Context(), manifest, generation, 0)
			return err
		})
	}
	testutil.RequireNoError(t, group.Wait())
	slices.Sort(epochs)
	for index := 1; index < len(epochs); index++ {
		if epochs[index]-epochs[index-1] < 3*blockSize {
			t.Fatalf("the epochs %v leave no room for a forced recovery after a manager rebuild", epochs)
		}
	}
	manifest.Partitions[0].CutVersion = (blockLimit - 6) * blockSize << partition.VersionIndexBits
	_, err := r.ClaimVersionEpoch(t.Context(), manifest, generation, 0)
	testutil.RequireNoError(t, err)
	_, err = r.ClaimVersionEpoch(t.Context(), manifest, generation, 0)
	testutil.RequireEqual(t, client.GetCode(err), client.ErrResourceExhausted)
}

func TestEveryAcceptedGenerationOfRestoresIsRestorable(t *testing.T) {
	generation := id.Generation(0).MakeNext(1)
	backedUp := &wire.PartitionBackup{LastEntry: &wire.EntryIdentity{Number: uint64(id.MakeNumber(generation, 1))}}
	manifest := &wire.BackupManifest{Partitions: []*wire.PartitionBackup{backedUp}}
	// This is the epoch after 157 restores.
	restoreCount, epoch, r := 157, uint32(157*3*blockSize), openDirectory(t, nil)
	for backedUp.CutVersion = uint64(epoch) << partition.VersionIndexBits; CheckVersionRoom(manifest) == nil; restoreCount++ {
		claimed, err := r.ClaimVersionEpoch(t.Context(), manifest, generation, 0)
		if err != nil || claimed <= epoch || claimed >= partition.VersionEpochLimit {
			t.Fatalf("restore %d has epoch %d after %d: %v", restoreCount+1, claimed, epoch, err)
		}
		if restoreCount == 160 {
			second, err := r.ClaimVersionEpoch(t.Context(), manifest, generation, 0)
			testutil.RequireNoError(t, errors.Join(err, r.ReleaseVersionEpoch(t.Context(), second, generation)))
			testutil.RequireValue(t, "the epoch of a second restore", second, claimed+1)
		}
		epoch, backedUp.CutVersion = claimed, uint64(claimed)<<partition.VersionIndexBits
	}
	testutil.RequireValue(t, "the generations of restores", restoreCount, 222)
}

func TestSuccessorWithEarlierClockIsSelected(t *testing.T) {
	r, earlier, later := openDirectory(t, nil), BackupID{1, 7}, BackupID{2, 1}
	testutil.RequireNoError(t, errors.Join(r.WriteSummary(t.Context(), &wire.BackupSummary{
		Backup: &keelsonv1.Backup{Id: earlier.String(), Table: "a", Time: &timestamppb.Timestamp{Seconds: 20}},
	}), r.WriteSummary(t.Context(), &wire.BackupSummary{
		Backup:       &keelsonv1.Backup{Id: later.String(), Table: "a", Time: &timestamppb.Timestamp{Seconds: 10}},
		Predecessors: []*wire.BackupPredecessor{{TableId: 1, Sequence: 7}},
	})))
	selected, err := r.SelectBackup(t.Context(), "", "a")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, selected, later)
}

func TestBlockedFileCallsEndWithTheirContextAndAreBounded(t *testing.T) {
	r := openDirectory(t, nil)
	path := filepath.Join(r.directory, "fifo")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	testutil.WaitUntil(t, time.Minute, "the directory gets no further call", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		_, err := r.readBytes(ctx, "fifo", nil, maxAbandonedBytes/2)
		return strings.Contains(err.Error(), "still blocked")
	})
	testutil.WaitUntil(t, time.Minute, "the directory is usable again", func() bool {
		if writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			testutil.RequireNoError(t, writer.Close())
		}
		return r.writeBytes(t.Context(), "object", []byte("content"), false) == nil
	})
}

func TestURLAllowsMoreThan159Restores(t *testing.T) {
	r, generation := openDirectory(t, nil), id.Generation(0).MakeNext(1)
	manifest := &wire.BackupManifest{
		BackupId:   BackupID{1, 1}.String(),
		Partitions: []*wire.PartitionBackup{{LastEntry: &wire.EntryIdentity{Number: uint64(id.MakeNumber(generation, 1))}}},
	}
	for range 159 {
		_, err := r.ClaimAfterRestore(t.Context(), manifest, generation, 0)
		testutil.RequireNoError(t, err)
	}
	_, err := r.ClaimAfterRestore(t.Context(), manifest, generation, 0)
	knownbug.ExpectFailure(t, err)
}
