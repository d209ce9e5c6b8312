package backup_test

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestDamageIsNamedAndRefused(t *testing.T) {
	t.Parallel()
	checkDamageIsNamedAndRefused(t, openDirectory(t))
}

func checkDamageIsNamedAndRefused(t *testing.T, store objectStore) {
	c, items := startCluster(t, 1, 3), make(itemSet, 200)
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(store.url)
	items.changeItems(t, c.client, 2, 256)
	backupID := c.createBackup(store.url).BackupID
	tableID, _, _ := strings.Cut(backupID, "-")
	latest := store.listObjects(t, "tables/"+tableID+"/3/0000000002")
	chunk, log, objectList := store.listObjects(t, "tables/"+tableID+"/5/0000000001")[0].Key, latest[0].Key, latest[1].Key
	manifest := store.listObjects(t, "tables/"+tableID+"/manifests/0000000002")[0].Key

	for index, name := range []string{chunk, log, objectList, manifest, "backups/" + backupID} {
		table := fmt.Sprint("restored-", index)
		content, err := store.bucket.ReadAll(t.Context(), name)
		testutil.RequireNoError(t, err)
		requireRefusal := func(expectedText string) {
			c.requireFailure(expectedText, "backup", "verify", store.url, "--backup", backupID)
			c.requireFailure(expectedText, "backup", "restore", store.url, "--backup", backupID, "--table", table)
		}
		damaged := bytes.Clone(content)
		damaged[len(damaged)/2] ^= 1
		testutil.RequireNoError(t, store.bucket.WriteAll(t.Context(), name, damaged, nil))
		requireRefusal("object " + name + " is damaged")
		testutil.RequireNoError(t, store.bucket.Delete(t.Context(), name))
		requireRefusal("object " + name + " is missing")
		if name == chunk {
			requireNoService(t, c.NewClient(client.WithTable(table), client.WithDefaultTimeout(300*time.Millisecond)))
		}
		testutil.RequireNoError(t, store.bucket.WriteAll(t.Context(), name, content, nil))
		c.requireSuccess("backup", "restore", store.url, "--table", table)
		items.requireItems(t, c.newTableClient(table))
	}

	claimCount := len(store.listObjects(t, "restores/"))
	c.requireFailure("need as many nodes", "backup", "restore", store.url, "--table", "refused", "--replicas", "5")
	testutil.RequireValue(t, "the claims after a refused restore", len(store.listObjects(t, "restores/")), claimCount)

	testutil.RequireNoError(t, store.bucket.Delete(t.Context(), chunk))
	c.createBackup(store.url, "--full")
	c.requireSuccess("backup", "verify", store.url)
}

func requireNoService(t *testing.T, table *client.Client) {
	runConcurrently(t, 32, func(index int) error {
		_, readErr := table.Get(t.Context(), formatItemKey(index), "")
		if writeErr := table.Delete(t.Context(), "absent-"+formatItemKey(index), ""); readErr == nil || writeErr == nil {
			return fmt.Errorf("a half-restored table has served key %d", index)
		}
		return nil
	})
}

func TestEncryptionAndSecrets(t *testing.T) {
	t.Parallel()
	const plaintext, password = "name of a customer", "password-in-url"
	store, c := openDirectory(t), startCluster(t, 1, 3)
	key := []byte("0123456789-secret-encryption-key")
	keyFile, otherKeyFile := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	testutil.RequireNoError(t, os.WriteFile(keyFile, fmt.Appendf(nil, "%x\r\n", key), 0o600))
	testutil.RequireNoError(t, os.WriteFile(otherKeyFile, bytes.Repeat([]byte("a"), 64), 0o600))
	_, err := c.client.Put(t.Context(), plaintext, "", []byte(plaintext))
	testutil.RequireNoError(t, err)
	c.requireSuccess("backup", "schedule", store.url, "--key-file", keyFile)
	c.waitForJob("default", "succeeds", hasSucceeded)

	for _, verb := range []string{"create", "verify", "restore"} {
		c.requireFailure("no key was given", "backup", verb, store.url)
		c.requireFailure("encrypted with another key", "backup", verb, store.url, "--key-file", otherKeyFile)
		c.requireFailure("it has credentials", "backup", verb, strings.Replace(store.url, "//", "//user:"+password+"@", 1))
	}
	c.requireSuccess("backup", "verify", store.url, "--key-file", keyFile)
	c.requireSuccess("backup", "restore", store.url, "--key-file", keyFile, "--table", "restored")
	testutil.RequireEqual(t, c.requireSuccess("get", plaintext, "", "--table", "restored"), plaintext+"\n")

	published := c.requireSuccess("backup", "status", "--json") + c.requireSuccess("backup", "list", store.url, "--json") +
		c.requireSuccess("table", "list", "--json") + c.requireSuccess("status", "--json")
	for _, process := range c.ListProcesses() {
		published += string(process.ReadLog())
	}
	for _, object := range store.listObjects(t, "") {
		content, err := store.bucket.ReadAll(t.Context(), object.Key)
		testutil.RequireNoError(t, err)
		published += string(content)
	}
	testutil.RequireValue(t, "the audit log has the call", strings.Contains(published, "SetBackupSchedule"), true)
	for _, secret := range []string{
		plaintext, password, secretKey, string(key), hex.EncodeToString(key), base64.RawStdEncoding.EncodeToString(key),
	} {
		testutil.RequireValue(t, fmt.Sprintf("a log, a status or an object has %q", secret),
			strings.Contains(published, secret), false)
	}
}

func TestIncrementalBackupIsSmall(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3, "--log-retention", "4MiB", "--memory", "64MiB"), make(itemSet, 2000)
	items.changeItems(t, c.client, 1, 4096)
	full := c.createBackup(store.url)
	for index, disturb := range []func(){
		func() { c.Restart(c.ListNodes()...) },
		// These writes make the WAL release the changes, so the backup has to compare rows.
		func() {
			runConcurrently(t, 200, func(index int) error {
				_, err := c.client.Put(t.Context(), formatItemKey(index), "temporary", make([]byte, 128<<10))
				return cmp.Or(err, c.client.Delete(t.Context(), formatItemKey(index), "temporary"))
			})
		},
	} {
		items.changeItems(t, c.client, 125+index, 4096)
		items.changeItems(t, c.client, 490+index, 0)
		disturb()
		if incremental := c.createBackup(store.url); incremental.TransferredBytes*20 > full.TransferredBytes {
			t.Fatalf("incremental backup %d has %d bytes, and the full one %d",
				index, incremental.TransferredBytes, full.TransferredBytes)
		}
		table := fmt.Sprint("restored-", index)
		c.requireSuccess("backup", "restore", store.url, "--table", table)
		items.requireItems(t, c.newTableClient(table))
	}
}

func TestScheduleDeletesOnlyExpiredObjects(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3, "--memory", "64MiB"), make(itemSet, 400)
	items.changeItems(t, c.client, 1, 16<<10)
	tableID, _, _ := strings.Cut(c.createBackup(store.url).BackupID, "-")
	firstChunk := store.listObjects(t, "tables/"+tableID+"/0/")[0].Key
	c.requireSuccess("backup", "schedule", store.url, "--every", "1s", "--keep", "2s")
	c.Restart(c.FindPrimary(0))
	c.WaitUntil(timeout, "a new base has replaced the first one", func() error {
		items.changeItems(t, c.client, 2, 24<<10)
		c.createBackup(store.url)
		time.Sleep(time.Second)
		if exists, err := store.bucket.Exists(t.Context(), firstChunk); err != nil || exists {
			return errors.Join(err, fmt.Errorf("object %s exists", firstChunk))
		}
		return nil
	})
	c.requireSuccess("backup", "unschedule")
	c.createBackup(store.url)
	for _, summary := range store.listObjects(t, "backups/") {
		if !strings.HasSuffix(summary.Key, ".tmp") {
			c.requireSuccess("backup", "verify", store.url, "--backup", filepath.Base(summary.Key))
		}
	}
	c.requireSuccess("backup", "restore", store.url, "--table", "restored")
	items.requireItems(t, c.newTableClient("restored"))
}

func TestBackupReplacesMissingObjectOfItsParent(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3), make(itemSet, 200)
	items.changeItems(t, c.client, 1, 1024)
	c.createBackup(store.url)
	testutil.RequireNoError(t, store.bucket.Delete(t.Context(), store.listObjects(t, "tables/")[0].Key))
	c.createBackup(store.url)
	c.requireSuccess("backup", "restore", store.url, "--table", "restored")
	restored := c.newTableClient("restored")
	items.requireItems(t, restored)

	// Like jq, encoding/json decodes a number into a float64.
	var written struct{ Version any }
	output := c.requireSuccess("put", "key", "", "value", "--table", "restored", "--json")
	testutil.RequireNoError(t, json.Unmarshal([]byte(output), &written))
	item, err := restored.Get(t.Context(), "key", "")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, fmt.Sprint(written.Version), fmt.Sprint(item.Version))
}

func TestBackupOfAnotherCopyIsNotContinued(t *testing.T) {
	t.Parallel()
	store, c := openDirectory(t), startCluster(t, 1, 3)
	backupID, err := repository.ParseBackupID(c.createBackup(store.url).BackupID)
	testutil.RequireNoError(t, err)
	opened, err := repository.Open(t.Context(), &keelsonv1.BackupLocation{Url: store.url}, false)
	testutil.RequireNoError(t, err)
	backupID.Sequence++
	testutil.RequireNoError(t, opened.WriteSummary(t.Context(), &wire.BackupSummary{Backup: &keelsonv1.Backup{Id: backupID.String()}}))
	for range 2 {
		c.requireFailure("backup "+backupID.String()+", which this table did not create", "backup", "create", store.url)
	}
	c.createBackup(store.url, "--full")
	c.createBackup(store.url)
}

func TestRetentionKeepsBackupOfIncompleteRestore(t *testing.T) {
	t.Parallel()
	store, c, items := openDirectory(t), startCluster(t, 1, 3), make(itemSet, 200)
	items.changeItems(t, c.client, 1, 1024)
	backupID := c.createBackup(store.url).BackupID
	chunkPath := filepath.Join(strings.TrimPrefix(store.url, "file://"), store.listObjects(t, "tables/")[0].Key)
	movedPath := filepath.Join(t.TempDir(), "chunk")
	testutil.RequireNoError(t, os.Rename(chunkPath, movedPath))
	restoreArguments := []string{"backup", "restore", store.url, "--backup", backupID, "--table", "restored"}
	c.requireFailure("is missing", restoreArguments...)
	testutil.RequireNoError(t, os.Rename(movedPath, chunkPath))

	time.Sleep(time.Second)
	c.createBackup(store.url, "--full", "--keep", "1s")
	c.requireSuccess(restoreArguments...)
	items.requireItems(t, c.newTableClient("restored"))
	c.WaitUntil(timeout, "the restored backup has expired", func() error {
		c.createBackup(store.url, "--keep", "1s")
		if strings.Contains(c.requireSuccess("backup", "list", store.url), backupID) {
			return fmt.Errorf("backup %s is listed", backupID)
		}
		return nil
	})
}
