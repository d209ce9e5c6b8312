package heal

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestEmptyRecoveryReplacesTombstone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 4, PartitionCount: 1}})
	store := cluster.NewClient()
	putItem := func(sortKey string) {
		ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
		defer cancel()
		_, err := store.Put(ctx, "shipment", sortKey, nil)
		testutil.RequireNoError(t, err)
	}
	repeatCommand := func(arguments ...string) {
		cluster.WaitUntil(time.Minute, arguments[1]+" succeeds", func() error {
			_, err := cluster.RunCommand(t.Context(), arguments...)
			return err
		})
	}
	putItem("lost")
	former := cluster.ListVoters(0)[2]
	repeatCommand("node", "drain", former.Name)
	cluster.WaitUntil(time.Minute, "the replica is deleted", func() error {
		if count, err := former.ReadMetric("keelson_replicas"); err != nil || count != 0 {
			return errors.Join(err, fmt.Errorf("the replica count is %v", count))
		}
		return nil
	})
	repeatCommand("node", "undrain", former.Name)
	cluster.Kill(harness.Exclude(cluster.ListNodes(), former)...)
	repeatCommand("partition", "force-recover", "0", "--allow-empty", "--yes")
	putItem("before-crash")
	cluster.Kill(former)
	cluster.StartProcesses(former)
	putItem("after-crash")
	page, err := store.Scan(t.Context(), "shipment", client.ScanOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the item count", len(page.Items), 2)
}
