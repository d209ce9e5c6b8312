package clock_test

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

// A node checks certificates against its own wall clock, so with this one it finds none valid yet.
func TestWrongClockUnderTLSCostsOnlyItsNode(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}, TLS: true})
	wrong := cluster.FindPrimary(0)
	cluster.Kill(wrong)
	cluster.StartWithClockOffset(-year, wrong)
	wrong.AllowExit()
	for count := int64(1); count <= 10; count++ {
		store := cluster.NewClient(client.WithDefaultTimeout(account.Timeout))
		result, err := store.Write(t.Context(), client.Write{PartitionKey: "counter", Mutations: []client.Mutation{client.Increment("", 1)}})
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the counter", fmt.Sprint(result.Counters), fmt.Sprint([]int64{count}))
	}
	cluster.Restart(wrong)
	cluster.WaitForStatus(account.Timeout, "the node is back", func(status *keelsonv1.GetStatusResponse) bool { return status.NodesDown == 0 })
}
