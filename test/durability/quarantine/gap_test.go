package quarantine

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestRecoveryFromStoreWithGapFollowsItsPlan(t *testing.T) {
	f := startFixture(t, 3)
	source, others := f.voters[0], f.voters[1:]
	// Without one of the others, the writes have to reach the source.
	f.Terminate(others[0])
	sortKeys := []string{"1-before-gap", "2-inside-gap", "3-beyond-gap"}
	for _, sortKey := range sortKeys {
		f.putItem(sortKey)
	}
	var versions []uint64
	f.WaitUntil(stepTimeout, "a scan succeeds", func() error {
		page, err := f.client.Scan(t.Context(), "key", client.ScanOptions{})
		for _, item := range page.Items {
			versions = append(versions, item.Version)
		}
		return err
	})
	f.Kill(f.voters...)
	for _, path := range source.ListDataFiles("*.wal") {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if offset := testutil.FindStoredBytes(path, content, []byte(sortKeys[1])); offset >= 0 {
			f.FlipBit(path, int64(offset))
		}
	}
	for _, other := range others {
		f.WipeData(other)
	}
	f.StartProcesses(f.voters...)

	storeID := f.waitForQuarantinedCopy()
	var plan *keelsonv1.ForceRecoverResponse
	f.WaitUntil(stepTimeout, "a dry run succeeds", func() (err error) {
		plan, err = harness.TryAdmin(f.Cluster, admin.ForceRecover, &keelsonv1.ForceRecoverRequest{Source: storeID})
		return err
	})
	// A checkpoint may have flushed the damaged entry.
	plannedCount, _ := slices.BinarySearch(versions, plan.LastIndex+1)
	t.Logf("the plan ends at index %d, and the items have the versions %v", plan.LastIndex, versions)
	f.runCommand("partition", "force-recover", "0", "--source", storeID, "--yes")
	f.requireItems(sortKeys[:plannedCount]...)
}

func (f *fixture) waitForQuarantinedCopy() (entryID string) {
	f.WaitUntil(stepTimeout, "a quarantined copy is listed", func() error {
		response, err := harness.TryAdmin(f.Cluster, admin.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		for _, entry := range response.GetEntries() {
			if entry.Consistent && entry.Confirmed {
				entryID = entry.Id
				return nil
			}
		}
		return errors.Join(fmt.Errorf("the entries are %v", response.GetEntries()), err)
	})
	return entryID
}
