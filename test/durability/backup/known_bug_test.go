package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestBackupInheritsNoObjectWithChangedBytes(t *testing.T) {
	t.Parallel()
	b := createLargeBackup(t)
	b.server.flipBit(b.chunkKeys[len(b.chunkKeys)-1])
	var violation error
	if _, isIntact := b.createCheckedBackup(); !isIntact {
		violation = errors.New("the new backup has a damaged object")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestVolumeCloneThatWritesFirstStopsNoBackupOfOriginal(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	c.createBackup(url)
	c.undoOnAllDisks(func() { _, _ = c.runCommand("backup", "create", url) })
	_, err := c.runCommand("backup", "create", url)
	knownbug.ExpectFailure(t, err)
}

func TestRestoresFromTwoURLsIntoTwoClustersShareNoVersion(t *testing.T) {
	t.Parallel()
	urls, clusters := []string{openDirectory(t).url, openDirectory(t).url}, []*cluster{startCluster(t, 1, 3), startCluster(t, 1, 3)}
	var epochs []uint64
	for index, c := range clusters {
		clusters[0].createBackup(urls[index])
		c.requireSuccess("backup", "restore", urls[index], "--table", "restored")
		version, err := c.newTableClient("restored").Put(t.Context(), "key", "", nil)
		testutil.RequireNoError(t, err)
		epochs = append(epochs, version>>partition.VersionIndexBits)
	}
	var violation error
	if epochs[1] <= epochs[0] {
		violation = fmt.Errorf("the restores have the version epochs %v", epochs)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestResumedRestoreExceedsVersionsOfCompleteOne(t *testing.T) {
	t.Parallel()
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	make(itemSet, 20).changeItems(t, c.client, 1, 1024)
	c.createBackup(url)
	server.refuseRequests(http.MethodGet, server.findLargestKey("repository/tables/"))
	c.requireSuccess("backup", "restore", url, "--table", "resumed", "--wait=false")
	c.requireSuccess("backup", "cancel", "--table", "resumed")
	server.clearHook()
	var versions []uint64
	for _, table := range []string{"other", "resumed"} {
		c.requireSuccess("backup", "restore", url, "--table", table)
		version, err := c.newTableClient(table).Put(t.Context(), "key", "", nil)
		testutil.RequireNoError(t, err)
		versions = append(versions, version)
	}
	var violation error
	if versions[1] <= versions[0] {
		violation = fmt.Errorf("the restores have issued the versions %v", versions)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestCopyThatReplacesTableExpiresNoBackupOfOriginal(t *testing.T) {
	t.Parallel()
	url, c := openDirectory(t).url, startCluster(t, 1, 3)
	var originalID string
	c.undoOnAllDisks(func() { originalID = c.createBackup(url).BackupID })
	c.recreateDefaultTable()
	c.createBackup(url, "--full")
	c.runShortRetention(url)
	_, err := c.runCommand("backup", "verify", url, "--backup", originalID)
	if err != nil && !strings.Contains(err.Error(), "has no backup") {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}
