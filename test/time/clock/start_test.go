package clock_test

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The first node is a majority of the registered nodes until the others arrive, and the default table follows at once.
func TestWrongClockOfFirstNodeSetsNoTime(t *testing.T) {
	t.Parallel()
	c := harness.New(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}})
	c.StartProcesses(c.ListManagers()...)
	c.StartWithClockOffset(-year, c.ListNodes()[0])
	_, err := c.RunCommand(t.Context(), "cluster", "init")
	testutil.RequireNoError(t, err)
	time.Sleep(3 * time.Second) // The manager gets several samples of the first node.
	c.StartProcesses(c.ListNodes()[1:]...)
	store := c.NewClient()
	c.WaitUntil(harness.RecoveryTimeout, "a put succeeds", func() error {
		_, err := store.Write(t.Context(), client.Write{
			PartitionKey: "key", Mutations: []client.Mutation{client.PutWithTTL("", nil, time.Hour)},
		})
		return err
	})
	item, err := store.Get(t.Context(), "key", "")
	testutil.RequireNoError(t, err)
	if remaining := time.Until(item.ExpireTime); (remaining - time.Hour).Abs() > stepTolerance {
		t.Fatalf("the item expires in %v, expected 1h", remaining)
	}
}
