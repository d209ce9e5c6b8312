package budgets

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
)

func TestMemoryOfScansReturnsWhenIdle(t *testing.T) {
	const scanCount, keyCount, emptyNodeBytes = 400, 4, 24 << 20
	// The write buffer may still have the items.
	const maxBytes = emptyNodeBytes + keyCount*pageItemCount*pageValueBytes*5/4
	f := startFixture(t)
	f.writeItems(keyCount, pageItemCount, pageValueBytes)
	f.runConcurrently(scanCount, scanCount, func(index int) error {
		_, err := f.client.Scan(t.Context(), strconv.Itoa(index%keyCount), client.ScanOptions{})
		return err
	})
	start, busyBytes := time.Now(), f.readMemory("RssAnon")
	f.WaitUntil(time.Minute, "the memory has returned", func() error {
		if privateBytes := f.readMemory("RssAnon"); privateBytes > maxBytes {
			return fmt.Errorf("the node has %d MiB, expected at most %d", privateBytes>>20, maxBytes>>20)
		}
		return nil
	})
	t.Logf("the node has %d MiB after the scans, and %d MiB after %v", busyBytes>>20, f.readMemory("RssAnon")>>20, time.Since(start))
}
