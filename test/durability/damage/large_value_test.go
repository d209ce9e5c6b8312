package damage_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// With one node down, every call needs the damaged node.
func TestBitFlipInLargeValueDelaysNoOtherPartition(t *testing.T) {
	const callTimeout = 5 * time.Second
	f := startFixture(t, 3, 4, false)
	const key, largeItem = 0, "large"
	// The value begins with a pattern that locateItem finds, for a key that the fixture does not write.
	var value []byte
	for item := 0; len(value) < 1<<20; item++ {
		value = append(value, generateValue(keyCount, damagedItem+item)...)
	}
	_, err := f.store.Put(t.Context(), formatKey(key), largeItem, value)
	testutil.RequireNoError(t, err)
	nodes := f.ListNodes()
	f.stopWithItem(nodes[0], keyCount)
	f.flipBitInItem(nodes[0], keyCount)
	f.StartProcesses(nodes[0])
	f.WaitUntilHealthy()
	f.Kill(nodes[2])
	for partition := range f.partitionCount {
		f.movePrimary(partition, nodes[0])
	}
	isRead := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		item, err := f.store.Get(ctx, formatKey(key), largeItem)
		if err == nil && !bytes.Equal(item.Value, value) {
			t.Errorf("the large item has a wrong value of %d bytes", len(item.Value))
		}
		isRead <- err
	}()
	for isDone := false; !isDone; {
		isDone = len(isRead) > 0
		for other := range keyCount {
			if f.findPartition(other) == f.findPartition(key) {
				continue
			}
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			testutil.RequireNoError(t, f.readItem(ctx, other, damagedItem))
			_, err := f.store.Put(ctx, formatKey(other), "probe", nil)
			testutil.RequireNoError(t, err)
			cancel()
		}
	}
	testutil.RequireNoError(t, <-isRead)
	f.StartProcesses(nodes[2])
	f.waitForRepair(nodes[0])
}
