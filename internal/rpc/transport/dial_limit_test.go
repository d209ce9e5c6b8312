package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestDialsAreBoundedForEachAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		finish := make(chan struct{})
		startDial := func(address string) {
			_, _ = runWithDialSlot(t.Context(), address, func() (*Conn, error) {
				startedCount.Add(1)
				<-finish
				return nil, nil
			})
		}
		for range 2 * maxDialsPerAddress {
			go startDial("silent")
		}
		go startDial("other")
		synctest.Wait()
		testutil.RequireValue(t, "the count of concurrent dials", startedCount.Load(), maxDialsPerAddress+1)
		close(finish)
		synctest.Wait()
		testutil.RequireValue(t, "the count of all dials", startedCount.Load(), 2*maxDialsPerAddress+1)
		testutil.RequireValue(t, "the queue of an address without a dial", dialQueues.byAddress["silent"], nil)
	})
}
