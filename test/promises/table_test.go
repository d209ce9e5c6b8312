package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// A receiver discards messages up to the sender's highest sequence number. One message from a dropped table would
// make it discard the first messages of the sender with the same ID in the new table.
func checkMessageOfDroppedTableMissesItsSuccessor(t *testing.T) {
	// transferTime exceeds the time for which a node keeps trying to transfer a message.
	const tableName, transferTime = "recreated", 5 * time.Second
	f := startFixture(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}}, 1)
	creation := &keelsonv1.CreateTableRequest{Name: tableName, PartitionCount: 3, ReplicaCount: 1}
	harness.CreateTable(f.Cluster, creation)
	table := f.client.SelectTable(tableName)
	var layout client.Layout
	f.WaitUntil(recoveryLimit, "the table has its primaries", func() (err error) {
		if layout, err = table.GetLayout(t.Context()); err == nil && (layout.Routes[0].Primary == "" || layout.Routes[1].Primary == "" || layout.Routes[2].Primary == "") {
			return fmt.Errorf("the layout is %+v", layout)
		}
		return err
	})
	findPrimary := func(workflowID string) string { return layout.FindRoute(workflowID).Primary }
	sender, receiver := "0", "0"
	for suffix := 1; findPrimary(receiver) == findPrimary(sender); suffix++ {
		if receiver = fmt.Sprint(suffix); suffix == 1000 {
			t.Fatalf("one node holds all partitions: %+v", layout)
		}
	}

	f.Kill(f.FindProcess(findPrimary(receiver)))
	_, err := applyToAccount.Call(t.Context(), table, sender, command{Receiver: receiver})
	f.requireNoError(err)
	f.WaitForStatus(recoveryLimit, "the node is down", func(status *keelsonv1.GetStatusResponse) bool { return status.PartitionsWithoutPrimary > 0 })
	harness.DropTable(f.Cluster, &keelsonv1.DropTableRequest{Table: tableName, Force: true})
	harness.CreateTable(f.Cluster, creation)
	time.Sleep(transferTime)

	description, err := f.NewClient().DescribeWorkflow(t.Context(), &keelsonv1.DescribeRequest{Table: tableName, Type: accountType, Id: receiver})
	if client.GetCode(err) != client.ErrNotFound {
		t.Fatalf("the receiver in the new table is {%v} with error %v, expected %s", description, err, client.ErrNotFound)
	}
}
