package leader

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A replica answers SEAL after a sync, which a disk without inodes never completes.
func TestSealedPrimaryDoesNotCountAsServing(t *testing.T) {
	c := startCluster(t, 3, 3, 1, view.Options{})
	hasDropped := c.dropResponses(wire.ResponseType_RESPONSE_TYPE_SEALED)
	c.drainNode(c.listVoters(0)[0], true)
	c.runUntil(5*time.Second, "the planned move has sealed the primary", hasDropped)
	testutil.RequireValue(t, "the count without a primary in a brief pause", c.getStatus().PartitionsWithoutPrimary, 0)

	c.runUntil(1010*time.Millisecond, "the status counts the partition", func() bool { return c.getStatus().PartitionsWithoutPrimary == 1 })
	description := &keelsonv1.DescribePartitionResponse{}
	c.invokeMethod("DescribePartition", nil, description)
	testutil.RequireValue(t, "the health", description.Health, keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_PRIMARY)
	testutil.RequireValue(t, "the primary", description.Primary, "")
	requireText(t, description.Remedy, "Check the disks")

	c.dropsResponse = nil
	c.runUntilAvailable()
	c.requireWrite(0)
}
