package backup_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The table "orders" has more backups than one page.
func TestJobAndListingOfOneTableIgnoreOtherTables(t *testing.T) {
	t.Parallel()
	const orderCount = 502
	server, c := startS3Mock(t), startCluster(t, 1, 3)
	url := server.makeURL("repository")
	c.requireSuccess("table", "create", "orders", "--partitions", "1")
	ordersID := c.createBackup(url, "--table", "orders").BackupID
	tableID, _, _ := strings.Cut(c.createBackup(url).BackupID, "-")
	for offset := range uint64(orderCount - 1) {
		addSuccessor(t, url, ordersID, offset+1, func(*wire.BackupSummary) {})
	}
	var prefixes, readKeys sync.Map
	server.onListing.Store(new(func(prefix string) { prefixes.Store(prefix, nil) }))
	c.createBackup(url, "--keep", "1h")
	for prefix := range prefixes.Range {
		if text := fmt.Sprint(prefix); strings.Contains(text, "/backups/") && !strings.Contains(text, tableID) {
			t.Fatalf("a job of table %s has listed %s", tableID, text)
		}
	}
	requireCount := func(expectedCount int, flags ...string) {
		t.Helper()
		var listed struct{ Backups []struct{ ID string } }
		text := c.requireSuccess(append([]string{"backup", "list", url, "--json"}, flags...)...)
		testutil.RequireNoError(t, json.Unmarshal([]byte(text), &listed))
		testutil.RequireValue(t, fmt.Sprint("the backups with ", flags), len(listed.Backups), expectedCount)
	}
	requireCount(orderCount + 2)
	requireCount(orderCount, "--table", "orders")
	server.setHook(func(_, key string) s3Error {
		readKeys.Store(key, nil)
		return s3Error{}
	})
	requireCount(2, "--table", "default")
	_, isRead := readKeys.Load("repository/backups/" + ordersID)
	testutil.RequireValue(t, "whether an old summary of the other table was read", isRead, false)
}
