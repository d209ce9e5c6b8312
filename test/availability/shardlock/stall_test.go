//go:build !race

package shardlock_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/test/harness"
)

// No read blocks a shard, and the syncs continue, so only the reads themselves can show this fault.
func TestDiskWhoseReadsHangIsStalled(t *testing.T) {
	t.Parallel()
	s := startIdleScenario(t, harness.Options{DiskFaults: true})
	for _, node := range s.ListNodes() {
		node.Disk.SetReadDelay(5 * time.Second)
	}
	index := 0
	s.WaitUntil(stepTimeout, "the manager knows a stalled disk", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		index++
		_, _ = s.store.Scan(ctx, fmt.Sprint("cold-", index%keyCount), client.ScanOptions{})
		if !bytes.Contains(s.ListManagers()[0].ReadLog(), []byte(`"state":"stalled"`)) {
			return errors.New("its log names none")
		}
		return nil
	})
	for _, node := range s.ListNodes() {
		node.Disk.SetReadDelay(0)
	}
	s.readData()
}
