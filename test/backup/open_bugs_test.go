package backup_test

import (
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

func TestBackupsContinueAfterRollbackOfAllDisks(t *testing.T) {
	t.Parallel()
	store, c := openDirectory(t), startCluster(t, 1, 3)
	c.undoOnAllDisks(func() { c.createBackup(store.url) })
	_, err := c.runCommand("backup", "create", store.url)
	if err != nil && !strings.Contains(err.Error(), "which this table did not create") {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}
