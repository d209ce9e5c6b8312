package pebbleengine

import (
	"crypto/rand"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestWriteStallEndsPauseOfFlush(t *testing.T) {
	const memoryBytes, valueBytes, timeout = 8 << 20, 1 << 10, 20 * time.Second
	// With this share, the first pause of a flush is far longer than timeout.
	options := makeOptions(memoryBytes)
	options.GetBackgroundCores = func() float64 { return 1e-7 }
	db, err := Open("store", options, vfs.NewMem())
	testutil.RequireNoError(t, err)
	done := make(chan error, 1)
	go func() {
		var err error
		value := make([]byte, valueBytes)
		for index := uint64(0); index < 2*memoryBytes/valueBytes && err == nil; index++ {
			_, _ = rand.Read(value) // It never fails.
			err = db.pebble.Set(binary.BigEndian.AppendUint64(nil, index), value, pebble.NoSync)
		}
		done <- err
	}()
	select {
	case err := <-done:
		testutil.RequireNoError(t, err)
	case <-time.After(timeout):
		t.Fatalf("writes of %d bytes did not end within %v", 2*memoryBytes, timeout)
	}
	db.background.stall.setActive(true) // Close waits for the flush that is still running.
	testutil.RequireNoError(t, db.Close())
}
