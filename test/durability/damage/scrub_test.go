package damage_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/transfer"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// flipValueInRuns changes one byte of value in each run that holds it, while node runs.
func flipValueInRuns(t *testing.T, node *harness.Process, value []byte) (flipCount int) {
	t.Helper()
	pattern := value[len(value)/2:][:16]
	for _, path := range node.ListDataFiles("*.run") {
		// A merge may have deleted the file.
		content, _ := os.ReadFile(path)
		offset := bytes.Index(content, pattern)
		if offset < 0 {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt([]byte{^pattern[0]}, int64(offset))
		testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close()))
		flipCount++
	}
	return flipCount
}

func TestScrubRepairsFlippedByteInColdRun(t *testing.T) {
	t.Parallel()
	// At the default rate, one pass over the data would take over an hour.
	const scrubRate, passRangeCount = 32 << 20, keyCount*itemCount*valueBytes/transfer.ScrubBytes + 1
	start := time.Now()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, NodeFlags: []string{"--scrub-rate", fmt.Sprint(scrubRate)},
	})
	f := &fixture{Cluster: cluster, t: t, store: cluster.NewClient(), partitionCount: 1}
	for key := range keyCount {
		f.writeKey(key)
	}
	f.WaitUntilHealthy()
	f.storeIDs = f.ListStoreIDs()
	secondary := f.ListVoters(0)[1]
	// After two passes the rows are in runs. No write follows, so only a scrub reads them again.
	rangeCount, err := secondary.ReadMetric("keelson_scrubbed_ranges_total")
	testutil.RequireNoError(t, err)
	f.waitForMetric(secondary, "keelson_scrubbed_ranges_total", func(count float64) bool { return count > rangeCount+2*passRangeCount })
	if flipValueInRuns(t, secondary, generateValue(0, damagedItem)) == 0 {
		t.Fatalf("no run of %s holds %s", secondary, formatKey(0))
	}

	f.waitForRepair(secondary)
	f.waitForMetric(secondary, "keelson_repaired_bytes_total", isPositive)
	rangeCount, err = secondary.ReadMetric("keelson_scrubbed_ranges_total")
	testutil.RequireNoError(t, err)
	if rate := rangeCount * transfer.ScrubBytes / time.Since(start).Seconds(); rate > scrubRate {
		t.Errorf("the scrub has read %.0f bytes/s, expected at most %d", rate, scrubRate)
	}
	f.requireKeysOn(secondary)
}
