package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

func TestRetentionDeletesBackupsOfLostOriginalCluster(t *testing.T) {
	t.Parallel()
	url, original := openDirectory(t).url, startCluster(t, 1, 3)
	originalID := original.createBackup(url).BackupID
	original.Kill(slices.Concat(original.ListManagers(), original.ListNodes())...)
	c := startCluster(t, 1, 3)
	c.requireSuccess("table", "drop", "default", "--yes")
	c.requireSuccess("backup", "restore", url)
	c.runShortRetention(url)
	var violation error
	if strings.Contains(c.requireSuccess("backup", "list", url), originalID) {
		violation = fmt.Errorf("backup %s of the lost cluster is older than --keep, and is still listed", originalID)
	}
	knownbug.ExpectFailure(t, violation)
}
