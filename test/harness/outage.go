package harness

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// CrashDuringWrite reboots all nodes of a cluster with one partition while only its primary, which it returns, has the
// put of an item with the partition key "key". The item's value is sortKey.
func (c *Cluster) CrashDuringWrite(sortKey string) (primary *Process) {
	c.t.Helper()
	const syncTimeout = 2 * time.Second
	writer := c.NewClient()
	putItem := func(sortKey string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
		defer cancel()
		_, err := writer.Put(ctx, "key", sortKey, []byte(sortKey))
		return err
	}
	// A running manager could depose the primary before the put arrives.
	c.WaitUntil(3*RecoveryTimeout, "the manager is paused beside a primary", func() error {
		c.Resume(c.ListManagers()...)
		if err := putItem("probe", RecoveryTimeout); err != nil {
			return err
		}
		primary = c.FindPrimary(0)
		c.Pause(c.ListManagers()...)
		// Beside a voter that is down, no put succeeds without the manager.
		if count, err := primary.ReadMetric("keelson_primaries"); err != nil || count == 0 {
			return errors.Join(fmt.Errorf("%s has no primary", primary), err)
		}
		return nil
	})
	c.Reboot(Exclude(c.ListNodes(), primary)...)
	if putItem(sortKey, syncTimeout) == nil {
		c.t.Fatalf("%s has acknowledged a write without a quorum", primary)
	}
	c.Reboot(primary)
	c.Resume(c.ListManagers()...)
	return primary
}
