package backup_test

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	// largeTableBytes is 2.5 times the least share of a job.
	largeTableBytes = 160 << 20
	minChunkBytes   = 64 << 10
)

func isAccessDenied(job *keelsonv1.BackupJob) bool {
	return strings.Contains(job.Error, accessDenied.code)
}

// largeBackup is a full backup of the table "orders", in about 250 chunks.
type largeBackup struct {
	*cluster
	server *s3Mock
	url    string
	items  itemSet
	// chunkKeys are in the order in which a pass reads them.
	chunkKeys []string
}

func createLargeBackup(t *testing.T) *largeBackup {
	b := &largeBackup{cluster: startCluster(t, 1, 3, "--memory", "64MiB"), server: startS3Mock(t), items: make(itemSet, largeTableBytes>>16)}
	b.url = b.server.makeURL("repository")
	b.requireSuccess("table", "create", "orders", "--partitions", "6", "--replicas", "1")
	b.items.changeItems(t, b.newTableClient("orders"), 1, 1<<16)
	b.createBackup(b.url, "--table", "orders")
	b.chunkKeys = slices.DeleteFunc(b.server.listKeys("repository/tables/"), func(key string) bool {
		return len(b.server.getObject(key)) < minChunkBytes
	})
	slices.SortFunc(b.chunkKeys, func(first, second string) int {
		var positions [2]float64
		for index, key := range []string{first, second} {
			checksum, _ := hex.DecodeString(key[strings.LastIndex(key, "-")+1:])
			positions[index] = coordinator.ComputePosition(&wire.ObjectReference{Checksum: checksum})
		}
		return int((positions[0] - positions[1]) * (1 << 53))
	})
	return b
}

// createCheckedBackup returns the verified_since of a new backup, and whether `backup verify` finds it intact.
func (b *largeBackup) createCheckedBackup(flags ...string) (verifiedSince time.Time, isIntact bool) {
	backupID := b.createBackup(append(flags, b.url, "--table", "orders")...).BackupID
	_, err := b.runCommand("backup", "verify", b.url, "--backup", backupID)
	if err != nil && !strings.Contains(err.Error(), "is damaged") {
		b.t.Fatal(err)
	}
	return readSummary(b.t, b.url, backupID).Backup.VerifiedSince.AsTime(), err == nil
}

// This is the boundary of the assumption that no object decays after its last read.
func TestBackupHasOnlyDecayFromAfterItsVerifiedSince(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	b.server.flipBit(b.chunkKeys[len(b.chunkKeys)-1])
	// The cluster's time is within a second of this clock.
	decayTime := time.Now()
	time.Sleep(2 * time.Second)
	for _, isExpectedIntact := range []bool{false, false, true} {
		verifiedSince, isIntact := b.createCheckedBackup()
		testutil.RequireValue(t, "whether the backup is intact", isIntact, isExpectedIntact)
		testutil.RequireValue(t, "whether verified_since follows the decay", verifiedSince.After(decayTime.Add(time.Second)), isIntact)
	}
	b.requireRestoredItems(b.url, "restored", b.items)
}

// The scrub of the job reaches neither object.
func TestBackupInheritsNoMissingOrTruncatedObject(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	lastKey := b.chunkKeys[len(b.chunkKeys)-1]
	truncatedKey := b.chunkKeys[len(b.chunkKeys)-2]
	for index := len(b.chunkKeys) - 3; path.Dir(truncatedKey) == path.Dir(lastKey); index-- {
		truncatedKey = b.chunkKeys[index]
	}
	b.server.deleteObject(lastKey)
	b.server.putObject(truncatedKey, b.server.getObject(truncatedKey)[:1], false)
	b.createBackup(b.url, "--table", "orders")
	b.requireSuccess("backup", "verify", b.url)
}

func TestVerifyingBackupInheritsNoDamage(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	b.createBackup(b.url, "--table", "orders")
	// The pass has read the first chunk, and has not reached the last.
	b.server.flipBit(b.chunkKeys[0])
	b.server.deleteObject(b.chunkKeys[len(b.chunkKeys)-1])
	_, isIntact := b.createCheckedBackup("--verify")
	testutil.RequireValue(t, "whether the backup is intact", isIntact, true)
}

func TestScheduleReplacesDecayedObjectWithinVerifyInterval(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	b.server.flipBit(b.chunkKeys[len(b.chunkKeys)-1])
	time.Sleep(2 * time.Second)
	b.requireSuccess("backup", "schedule", b.url, "--table", "orders", "--verify-every", "2s")
	b.waitForJob("orders", "of the schedule succeeds", func(job *keelsonv1.BackupJob) bool { return job.Number == 2 && hasSucceeded(job) })
	b.requireSuccess("backup", "verify", b.url)
	b.requireFailure("the limit is", "backup", "schedule", b.url, "--table", "orders", "--verify-every", "15d")
}

// storeVersion4Pass gives the only backup the pass that cluster version 4 stores, with its last reads unreadDuration earlier.
func (b *largeBackup) storeVersion4Pass(unreadDuration time.Duration) {
	changeOnlyManifest(b.t, b.url, func(manifest *wire.BackupManifest) {
		age := manifest.Verification.StartAge - unreadDuration.Microseconds()
		manifest.Verification = &wire.VerificationPass{StartAge: age, VerifiedAge: age}
	})
}

func changeOnlyManifest(t *testing.T, url string, change func(*wire.BackupManifest)) {
	opened := openRepository(t, url)
	backupID, err := opened.SelectBackup(t.Context(), "", "")
	testutil.RequireNoError(t, err)
	summary, manifest, err := opened.ReadBackup(t.Context(), backupID)
	testutil.RequireNoError(t, err)
	change(manifest)
	summary.Manifest, err = opened.GetManifestDirectory(backupID.Table).WriteMessage(t.Context(), backupID.Sequence, manifest)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, opened.DeleteSummary(t.Context(), backupID))
	testutil.RequireNoError(t, opened.WriteSummary(t.Context(), summary))
}

// The age of partition 0 omits both outages. The first precedes the first job at cluster version 5.
func TestOutageDoesNotAdvanceVerifiedSince(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	// The cluster's time is within a second of this clock.
	limit := time.Now().Add(time.Second)
	b.storeVersion4Pass(0)
	for range 2 {
		b.Kill(b.ListProcesses()...)
		time.Sleep(10 * time.Second)
		b.StartProcesses(b.ListProcesses()...)
		if verifiedSince, _ := b.createCheckedBackup(); verifiedSince.After(limit) {
			t.Fatalf("verified_since is %v, but some objects were last read before %v", verifiedSince, limit)
		}
	}
}

func TestStatusWarnsWhileScrubIsOverdue(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	b.storeVersion4Pass(8 * 24 * time.Hour)
	waitForWarning := func(isExpected bool) {
		testutil.WaitUntil(t, harness.RecoveryTimeout, fmt.Sprint("the presence of the warning is ", isExpected), func() bool {
			return strings.Contains(b.GetStatus().String(), "not read within --verify-every") == isExpected
		})
	}
	b.requireSuccess("backup", "schedule", b.url, "--table", "orders")
	waitForWarning(true)
	b.createBackup(b.url, "--table", "orders", "--verify")
	waitForWarning(false)
}

func TestJobReadsItsShareAndListsEachPartitionOnce(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	var mutex sync.Mutex
	var readKeys, listedPrefixes, retentionPrefixes []string
	var hasWrittenSummary bool
	b.server.onListing.Store(new(func(prefix string) {
		mutex.Lock()
		defer mutex.Unlock()
		if strings.Contains(prefix, "/tables/") && !strings.HasSuffix(prefix, "/manifests/") {
			if listedPrefixes = append(listedPrefixes, prefix); hasWrittenSummary {
				retentionPrefixes = append(retentionPrefixes, prefix)
			}
		}
	}))
	b.server.setHook(func(method, key string) s3Error {
		mutex.Lock()
		defer mutex.Unlock()
		hasWrittenSummary = hasWrittenSummary || method == http.MethodPut && strings.HasPrefix(key, "repository/backups/")
		if method == http.MethodGet && slices.Contains(b.chunkKeys, key) {
			readKeys = append(readKeys, key)
		}
		return s3Error{}
	})
	// Retention lists the partitions once, when it deletes the full backup.
	for round := range 2 {
		readKeys, listedPrefixes, retentionPrefixes = nil, nil, nil
		firstSummaryKey := b.server.listKeys("repository/backups/")[0]
		distinctCount := 0
		for range 5 {
			b.items.changeItems(t, b.newTableClient("orders"), 100, 64)
			time.Sleep(time.Second)
			earlierCount := len(readKeys)
			mutex.Lock()
			hasWrittenSummary = false
			mutex.Unlock()
			b.createBackup(b.url, "--table", "orders", "--keep", "1s")
			distinctCount += len(slices.Compact(slices.Sorted(slices.Values(readKeys[earlierCount:]))))
		}
		testutil.RequireValue(t, "whether the oldest backup exists", b.server.getObject(firstSummaryKey) != nil, false)
		// Five shares are two passes. The table is slightly larger than largeTableBytes, and a task may be repeated.
		if count := len(b.chunkKeys); distinctCount > 2*count || distinctCount < 2*count*9/10 || len(readKeys) > distinctCount*11/10 {
			t.Fatalf("five jobs have read %d inherited chunks in %d requests, expected two passes over %d",
				distinctCount, len(readKeys), count)
		}
		// Each of the 6 partitions has one cut in each job, and a task may be repeated.
		if round > 0 && len(listedPrefixes) > 5*6*12/10 {
			t.Fatalf("five jobs have listed %v, expected one listing for each cut", listedPrefixes)
		}
		testutil.RequireValue(t, fmt.Sprintf("whether retention has listed partitions in round %d (%v)", round, retentionPrefixes),
			len(retentionPrefixes) > 0, round == 0)
	}
	b.requireOnlyReferencedObjects()
	b.requireRestoredItems(b.url, "restored", b.items)
}

// requireOnlyReferencedObjects fails if a partition has more object lists than backups of the expired sequences need.
func (b *largeBackup) requireOnlyReferencedObjects() {
	opened := openRepository(b.t, b.url)
	backups, err := opened.ListBackups(b.t.Context())
	testutil.RequireNoError(b.t, err)
	_, manifest, err := opened.ReadBackup(b.t.Context(), backups[0])
	testutil.RequireNoError(b.t, err)
	for index, backedUp := range manifest.Partitions {
		list := &wire.ObjectList{}
		testutil.RequireNoError(b.t, opened.GetPartitionDirectory(backups[0].Table, uint32(index)).ReadMessage(b.t.Context(), backedUp.Objects, list))
		prefix := fmt.Sprintf("repository/tables/%010x/%d/", uint64(backups[0].Table), index)
		keys := slices.DeleteFunc(b.server.listKeys(prefix), func(key string) bool { return key > fmt.Sprintf("%s%010d", prefix, backups[0].Sequence+1) })
		testutil.RequireValue(b.t, "the objects up to the oldest backup", len(keys), 1+len(list.Base.Chunks)+len(list.Log))
	}
}

// The running job has read the only chunk, and retries the upload of its manifest.
func TestRequestDuringRequestedJobInheritsNoDamage(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1", "--replicas", "1")
	make(itemSet, 20).changeItems(t, c.newTableClient("orders"), 1, 1024)
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodPut && strings.Contains(key, "/manifests/") {
			return accessDenied
		}
		return s3Error{}
	})
	c.createBackup(url, "--table", "orders", "--wait=false")
	c.waitForJob("orders", "retries an upload", isAccessDenied)
	server.flipBit(server.findLargestKey("repository/tables/"))
	c.createBackup(url, "--table", "orders", "--wait=false")
	c.waitForJob("orders", "is queued", func(job *keelsonv1.BackupJob) bool { return job.Number == 2 && job.Queued })
	server.clearHook()
	c.waitForJob("orders", "succeeds", hasSucceeded)
	c.requireSuccess("backup", "verify", url)
}

func TestScheduledJobReplacesObjectThatStoreRefuses(t *testing.T) {
	t.Parallel()
	const maxReadCount = 10
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 20)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	refusedKey := server.findLargestKey("repository/tables/")
	var readCount atomic.Int64
	server.setHook(func(method, key string) s3Error {
		if method != http.MethodGet || key != refusedKey {
			return s3Error{}
		}
		readCount.Add(1)
		return accessDenied
	})
	c.requireSuccess("backup", "schedule", url)
	c.waitForJob("default", "succeeds", func(job *keelsonv1.BackupJob) bool {
		if readCount.Load() > maxReadCount {
			t.Fatalf("the job has stored no backup after %d refused reads of %s", maxReadCount, refusedKey)
		}
		return job.Number == 2 && hasSucceeded(job)
	})
	c.requireRestoredItems(url, "restored", items)
}

func TestEachJobReplacesOnePartitionWithRefusedObject(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 1024)
	tableID, _, _ := strings.Cut(c.createBackup(url).BackupID, "-")
	var refusedKeys []string
	for index := range 3 {
		refusedKeys = append(refusedKeys, server.findLargestKey(fmt.Sprintf("repository/tables/%s/%d/", tableID, index)))
	}
	server.setHook(func(method, key string) s3Error {
		if method == http.MethodGet && slices.Contains(refusedKeys, key) {
			return accessDenied
		}
		return s3Error{}
	})
	for range 2 {
		c.requireFailure("in at most 1 partitions", "backup", "create", url)
	}
	c.createBackup(url)
	c.requireRestoredItems(url, "restored", items)
}

func TestOutageOfReadsReplacesNoObject(t *testing.T) {
	t.Parallel()
	server, c, items := startS3Mock(t), startCluster(t, 1, 3), make(itemSet, 200)
	url := server.makeURL("repository")
	items.changeItems(t, c.client, 1, 4096)
	full := c.createBackup(url)
	chunkKey := server.findLargestKey("repository/tables/")
	var outageEndTime atomic.Pointer[time.Time]
	server.setHook(func(method, key string) s3Error {
		if key == chunkKey {
			outageEndTime.CompareAndSwap(nil, new(time.Now().Add(6*time.Second)))
		}
		if endTime := outageEndTime.Load(); method == http.MethodGet && endTime != nil && time.Now().Before(*endTime) {
			return accessDenied
		}
		return s3Error{}
	})
	if incremental := c.createBackup(url); incremental.TransferredBytes*20 > full.TransferredBytes {
		t.Fatalf("backup %+v does not continue %+v", incremental, full)
	}
}

func TestBackupsContinueInCopyOfRepository(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3), make(itemSet, 200)
	items.changeItems(t, c.client, 1, 4096)
	full := c.createBackup(store.url)
	copyDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(copyDirectory, os.DirFS(strings.TrimPrefix(store.url, "file://"))))
	for range 3 {
		c.createBackup(store.url)
	}
	if incremental := c.createBackup("file://" + copyDirectory); incremental.TransferredBytes*20 > full.TransferredBytes {
		t.Fatalf("backup %+v does not continue %+v", incremental, full)
	}
	c.requireRestoredItems("file://"+copyDirectory, "restored", items)
}
