// Package tables_test checks that admin calls are linearizable with the data path.
package tables_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	tableName = "parcels"
	timeout   = harness.RecoveryTimeout
)

type admin = keelsonv1connect.AdminServiceClient

func TestMain(m *testing.M) { harness.Main(m) }

// createTable relies on the client's retries alone, which must take effect once.
func createTable(t *testing.T, store *client.Client, name string, partitionCount uint32) {
	t.Helper()
	_, err := store.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: name, PartitionCount: partitionCount})
	testutil.RequireNoError(t, err)
}

func dropTable(cluster *harness.Cluster, store *client.Client, name string) {
	// A spurious verdict on a saturated machine can refuse a drop, which changes nothing.
	cluster.WaitUntil(timeout, "the table is dropped", func() error {
		_, err := store.GetAdmin().DropTable(context.Background(), &keelsonv1.DropTableRequest{Table: name})
		return err
	})
}

func TestRecreatedTableIsEmptyAndKeepsItsWrites(t *testing.T) {
	t.Parallel()
	const roundCount, keyCount = 12, 8
	cluster := harness.Start(t, harness.Options{})
	operator := cluster.NewClient(client.WithDefaultTimeout(timeout))
	writer := cluster.NewClient(client.WithDefaultTimeout(timeout)).SelectTable(tableName)
	for round := range roundCount {
		createTable(t, operator, tableName, 4)
		for key := range keyCount {
			item, err := writer.Get(t.Context(), fmt.Sprint(key), "")
			if err != nil || item.Exists() {
				t.Fatalf("round %d: the new table has %q for key %d, with error %v", round, item.Value, key, err)
			}
			_, err = writer.Put(t.Context(), fmt.Sprint(key), "", fmt.Append(nil, round))
			testutil.RequireNoError(t, err)
		}
		reader := cluster.NewClient(client.WithDefaultTimeout(timeout)).SelectTable(tableName)
		for key := range keyCount {
			if item, err := reader.Get(t.Context(), fmt.Sprint(key), ""); err != nil || string(item.Value) != fmt.Sprint(round) {
				t.Fatalf("round %d: key %d has %q with error %v after an acknowledged write", round, key, item.Value, err)
			}
		}
		dropTable(cluster, operator, tableName)
		if _, err := reader.Get(t.Context(), "0", ""); client.GetCode(err) != client.ErrNotFound {
			t.Fatalf("round %d: a read after the drop returned %v, expected %s", round, err, client.ErrNotFound)
		}
	}
}

func TestDropIsRefusedWhileAQuorumIsCutOff(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 6, PartitionCount: 1}, NetworkFaults: true, ManagerFlags: []string{"--balance-delay", "1h"},
	})
	store := cluster.NewClient(client.WithDefaultTimeout(timeout))
	_, err := store.Put(t.Context(), "key", "", []byte("value"))
	testutil.RequireNoError(t, err)
	voters := cluster.ListVoters(0)
	cluster.Isolate(voters...)
	cluster.WaitForStatus(timeout, "the voters are down", func(status *keelsonv1.GetStatusResponse) bool { return status.NodesDown >= 3 })

	_, err = cluster.RunCommand(t.Context(), "table", "drop", "default", "--yes", "--timeout", timeout.String())
	if err == nil || !strings.Contains(err.Error(), "--force") {
		t.Fatalf("the drop of a table that still serves behind a split returned %v, expected a refusal that names --force", err)
	}
	cluster.HealNetwork()
	if item, err := store.Get(t.Context(), "key", ""); err != nil || string(item.Value) != "value" {
		t.Fatalf("after the refused drop the item is %q with error %v", item.Value, err)
	}

	cluster.WaitUntilHealthy()
	voters = cluster.ListVoters(0)
	cluster.Kill(voters[:2]...)
	_, err = cluster.RunCommand(t.Context(), "table", "drop", "default", "--yes", "--force", "--timeout", timeout.String())
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the table count", len(harness.CallAdmin(cluster, admin.ListTables, &keelsonv1.ListTablesRequest{}).Tables), 0)
}

func TestCutOffNodeDoesNotDenyNewTable(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 4}, NetworkFaults: true})
	node := cluster.ListNodes()[0]
	cluster.Isolate(node)
	createTable(t, cluster.NewClient(client.WithDefaultTimeout(timeout)), tableName, 1)

	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	gateway := keelsonv1connect.NewStoreServiceClient(&http.Client{Transport: cluster.NewHTTPTransport(1)}, node.GetURL())
	_, err := gateway.Get(ctx, &keelsonv1.GetRequest{Table: tableName, PartitionKey: "key"})
	if code := connect.CodeOf(err); code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
		t.Fatalf("the cut-off node returned %v, expected %s", err, connect.CodeUnavailable)
	}
}

// A paused node forwards an attempt long after the client has repeated it elsewhere and gone on.
func TestDelayedAttemptOfDropSparesTheNextTable(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	store := cluster.NewClient(client.WithDefaultTimeout(timeout))
	body, err := (&keelsonv1.DropTableRequest{Table: "default"}).MarshalVT()
	testutil.RequireNoError(t, err)
	request := &wire.Request{Id: 1, Session: &wire.Session{Id: 7, Sequence: 1}, Admin: &wire.Invocation{Method: "DropTable", Body: body}}
	cluster.WaitUntil(timeout, "the drop succeeds", func() error { return harness.SendAttempt(t.Context(), cluster.ListNodes()[0], request) })
	createTable(t, store, "default", 2)
	cluster.Restart(cluster.FindManagerLeader())

	cluster.WaitUntil(timeout, "the delayed attempt succeeds", func() error { return harness.SendAttempt(t.Context(), cluster.ListNodes()[1], request) })
	testutil.RequireValue(t, "the table count", len(harness.CallAdmin(cluster, admin.ListTables, &keelsonv1.ListTablesRequest{}).Tables), 1)
}

func TestDelayedAttemptCreatesNoTableAfterManagerRebuild(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	store := cluster.NewClient(client.WithDefaultTimeout(timeout))
	session := &wire.Session{Id: 7, Sequence: 1, AdminHorizon: &wire.AdminHorizon{}}
	testutil.RequireNoError(t, store.InvokeAdmin(t.Context(), "GetAdminHorizon", nil, session.AdminHorizon))
	body, err := (&keelsonv1.CreateTableRequest{Name: "orders", PartitionCount: 1}).MarshalVT()
	testutil.RequireNoError(t, err)
	request := &wire.Request{Id: 1, Admin: &wire.Invocation{Method: "CreateTable", Body: body, Session: session}}
	sendAttempt := func() error { return harness.SendAttempt(t.Context(), cluster.ListNodes()[0], request) }
	cluster.WaitUntil(timeout, "the creation succeeds", sendAttempt)
	dropTable(cluster, store, "orders")

	cluster.Kill(cluster.ListManagers()...)
	for _, member := range cluster.ListManagers() {
		cluster.WipeData(member)
	}
	cluster.StartProcesses(cluster.ListManagers()...)
	cluster.WaitUntil(timeout, "the manager is rebuilt", func() error {
		_, err := cluster.RunCommand(t.Context(), "manager", "rebuild", "--yes")
		return err
	})
	// The same client makes new calls in the new generation.
	createTable(t, store, "invoices", 1)
	if err := sendAttempt(); err == nil || !strings.Contains(err.Error(), wire.Code_CODE_OUTCOME_UNKNOWN.String()) {
		t.Errorf("the delayed attempt returned %v, expected %v", err, wire.Code_CODE_OUTCOME_UNKNOWN)
	}
	testutil.RequireValue(t, "the table count", len(harness.CallAdmin(cluster, admin.ListTables, &keelsonv1.ListTablesRequest{}).Tables), 2)
}

func TestResidentStartsInRecreatedTable(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, WorkerCount: 1, PartitionCount: 2}})
	store := cluster.NewClient(client.WithDefaultTimeout(timeout))
	describeResident := func() error {
		_, err := store.DescribeWorkflow(t.Context(), &keelsonv1.DescribeRequest{Type: freight.FeedType, Id: freight.FeedID})
		return err
	}
	cluster.WaitUntil(timeout, "the resident exists", describeResident)
	dropTable(cluster, store, "default")
	createTable(t, store, "default", 2)
	cluster.WaitUntil(timeout, "the resident exists in the new table", describeResident)
}

func TestStatusWaitReturnsWithoutTables(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	dropTable(cluster, cluster.NewClient(client.WithDefaultTimeout(timeout)), "default")
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := cluster.RunCommand(ctx, "status", "--wait")
	testutil.RequireNoError(t, err)
}
