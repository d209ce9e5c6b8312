// Package expiry_test checks times to live, the retention of workflows and purges on real processes and their files.
package expiry_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// cleanupTimeout allows for several rounds of a node's maintenance.
const cleanupTimeout = 3 * time.Minute

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct {
	*harness.Cluster
	t     *testing.T
	store *client.Client
}

func startFixture(t *testing.T, nodeFlags ...string) fixture {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 4, WorkerCount: 1}, NodeFlags: nodeFlags,
	})
	return fixture{cluster, t, cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))}
}

func (f fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.RunCommand(f.t.Context(), append(arguments, "--timeout", harness.RecoveryTimeout.String())...)
	testutil.RequireNoError(f.t, err)
	return output
}

func (f fixture) writeItems(partitionKey string, mutations ...client.Mutation) {
	f.t.Helper()
	_, err := f.store.Write(f.t.Context(), client.Write{PartitionKey: partitionKey, Mutations: mutations})
	testutil.RequireNoError(f.t, err)
}

func (f fixture) postJSON(method, body string) string {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPost, f.ListNodes()[0].GetURL()+"/keelson.v1."+method, strings.NewReader(body))
	testutil.RequireNoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(f.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	testutil.RequireNoError(f.t, err)
	return response.Header.Get("Keelson-Outcome") + string(text)
}

func (f fixture) requireText(text, expected string) {
	f.t.Helper()
	if !strings.Contains(text, expected) {
		f.t.Fatalf("got %q, expected it to contain %q", text, expected)
	}
}

func (f fixture) checkSortKeys(partitionKey string, expected ...string) error {
	page, err := f.store.Scan(f.t.Context(), partitionKey, client.ScanOptions{})
	if err == nil && !slices.EqualFunc(page.Items, expected, func(item client.Item, sortKey string) bool { return item.SortKey == sortKey }) {
		return fmt.Errorf("the items are %v, expected %q", page.Items, expected)
	}
	return err
}

// listFilesWith searches the nodes' files that match pattern. Compression leaves the first occurrence of a random text in
// a block intact.
func (f fixture) listFilesWith(pattern string, texts ...string) (paths []string) {
	for _, node := range f.ListNodes() {
		paths = append(paths, listNodeFilesWith(node, pattern, texts...)...)
	}
	return paths
}

func listNodeFilesWith(node *harness.Process, pattern string, texts ...string) (paths []string) {
	for _, path := range node.ListDataFiles(pattern) {
		// A file may be removed meanwhile.
		content, _ := os.ReadFile(path)
		if slices.ContainsFunc(texts, func(text string) bool { return testutil.FindStoredBytes(path, content, []byte(text)) >= 0 }) {
			paths = append(paths, path)
		}
	}
	return paths
}

// flushStores causes checkpoints on nodes with a small --log-retention, until three runs hold text.
func (f fixture) flushStores(text string) {
	f.WaitUntil(cleanupTimeout, "the rows are flushed", func() error {
		if len(f.listFilesWith("*.run", text)) >= len(f.ListNodes()) {
			return nil
		}
		_, err := f.store.Put(f.t.Context(), "filler", "", make([]byte, 64<<10))
		return errors.Join(err, errors.New("a replica has the rows only in its WAL"))
	})
}

func (f fixture) waitForErasure(pattern string, texts ...string) {
	f.WaitUntil(cleanupTimeout, "no file holds the rows", func() error {
		if paths := f.listFilesWith(pattern, texts...); len(paths) > 0 {
			return fmt.Errorf("the files %q hold them", paths)
		}
		return nil
	})
}

func TestItemsAndWorkflowsExpireAndWrongClocksDeleteNothing(t *testing.T) {
	f := startFixture(t)
	f.runCommand("table", "set", "default", "--default-ttl", "90d", "--workflow-retention", "1s")
	f.runCommand("put", "shipment", "cli", "", "--ttl", "500ms")
	f.runCommand("incr", "shipment", "counter", "--ttl", "500ms")
	f.runCommand("put", "shipment", "permanent", "", "--ttl", "never")
	f.runCommand("put", "shipment", "dated", "", "--expire-at", "2200-01-31T00:00:00Z")
	f.requireText(f.postJSON("StoreService/Write", `{"partitionKey": "shipment", "mutations": [{"put": {"sortKey": "http", "ttl": "0.5s"}}]}`), "version")
	f.writeItems("shipment", client.PutWithTTL("go", nil, time.Millisecond), client.PutWithTTL("hour", nil, time.Hour))
	f.runCommand("workflow", "call", "shipment", "shipment", "scan", `{"location": "Leeds"}`)
	f.runCommand("workflow", "cancel", "shipment", "shipment", "--yes")
	remaining := []string{"dated", "hour", "permanent", "scan/0000000001"}
	f.WaitUntil(cleanupTimeout, "the items and the workflow have expired", func() error {
		_, err := f.store.DescribeWorkflow(t.Context(), &keelsonv1.DescribeRequest{Type: freight.ShipmentType, Id: "shipment"})
		if !errors.Is(err, client.ErrNotFound) {
			return errors.Join(err, errors.New("the workflow exists"))
		}
		return f.checkSortKeys("shipment", remaining...)
	})
	f.requireText(f.postJSON("StoreService/Get", `{"partitionKey": "shipment", "sortKey": "dated"}`), `"expireTime":"2200-01-31T00:00:00Z"`)
	item, err := f.store.Get(t.Context(), "shipment", "scan/0000000001")
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the time to live of a step's item", time.Until(item.ExpireTime).Round(time.Hour), 90*24*time.Hour)

	const clockError = 365 * 24 * time.Hour
	for _, node := range f.ListNodes() {
		f.SetClockOffset(node, clockError)
	}
	f.WaitUntil(harness.RecoveryTimeout, "handlers see the wrong time", func() error {
		f.runCommand("cluster", "accept-time", "--yes")
		if lead := time.Until(time.UnixMicro(f.GetStatus().ClusterTime)); lead < clockError/2 {
			return fmt.Errorf("the cluster's time is %v ahead", lead)
		}
		return nil
	})
	f.Kill(f.ListNodes()[0])
	time.Sleep(2 * time.Second) // Heartbeats carry the step.
	testutil.RequireNoError(t, f.checkSortKeys("shipment", remaining...))
}

func TestRestoreKeepsExpiryTimesAndPurges(t *testing.T) {
	f := startFixture(t)
	url := "file://" + t.TempDir()
	expireTime := time.Date(2200, 1, 31, 0, 0, 0, 0, time.UTC)
	f.writeItems("shipment", client.PutWithExpireTime("dated", nil, expireTime), client.PutWithTTL("short", nil, time.Millisecond))
	f.writeItems("customer", client.Put("name", nil))
	f.runCommand("backup", "create", url)
	f.WaitUntil(cleanupTimeout, "the item has expired", func() error { return f.checkSortKeys("shipment", "dated") })
	f.runCommand("purge", "customer", "--yes")
	f.runCommand("backup", "create", url)
	f.runCommand("backup", "restore", url, "--table", "restored")

	f.store = f.store.SelectTable("restored")
	testutil.RequireNoError(t, errors.Join(f.checkSortKeys("shipment", "dated"), f.checkSortKeys("customer")))
	item, err := f.store.Get(t.Context(), "shipment", "dated")
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the restored expiry time", item.ExpireTime, expireTime)
}

func TestIdleReplicasFreeExpiredItems(t *testing.T) {
	f := startFixture(t, "--log-retention", "1MiB", "--scrub-rate", "4MiB")
	secret, value := rand.Text(), make([]byte, 512<<10)
	_, _ = rand.Read(value)
	// Of the items, at least the one with the longest time to live is flushed before it expires.
	for ttl := 4 * time.Second; len(f.listFilesWith("*.run", secret)) < len(f.ListNodes()); ttl += time.Second {
		f.writeItems("shipment", client.PutWithTTL("", slices.Concat(value, []byte(secret)), ttl))
		time.Sleep(time.Second)
	}
	f.waitForErasure("*.run", secret)
	for _, node := range f.ListNodes() {
		divergenceCount, err := node.ReadMetric("keelson_scrub_divergences_total")
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "the number of divergences", divergenceCount, 0)
	}
}

func TestPurgedBytesLeaveEveryFile(t *testing.T) {
	f := startFixture(t, "--log-retention", "1MiB", "--erasure-delay", "1s")
	secrets := []string{rand.Text(), rand.Text(), rand.Text(), rand.Text(), rand.Text()}
	f.writeItems("other", client.Put("kept", nil))
	f.writeItems("customer", client.Put(secrets[0], []byte(secrets[1])))
	f.flushStores(secrets[1])
	f.writeItems("customer", client.Put(secrets[0], []byte(secrets[2])))
	f.runCommand("workflow", "send", "shipment", "customer", "scan", fmt.Sprintf(`{"location": %q}`, secrets[3]), "--delay", "1h")
	f.runCommand("workflow", "send", "unregistered", "customer", "scan", fmt.Sprintf(`%q`, secrets[4]))
	const charge = `{"type": "shipment", "id": "customer", "method": "charge", "input": "eyJjZW50cyI6IDUwMH0=", "requestId": "order-9"}`
	f.requireText(f.postJSON("WorkflowService/Call", charge), "output")
	f.flushStores(secrets[4])

	down := f.ListNodes()[2]
	f.Kill(down)
	f.requireText(f.runCommand("purge", "customer", "--yes"), "Workflows: 2.")
	f.requireText(f.postJSON("WorkflowService/Call", charge), `unknown{"code":"already_exists"`)
	f.requireText(f.postJSON("StoreService/Purge", `{"partitionKey": "customer"}`), "{}")
	testutil.RequireNoError(t, errors.Join(f.checkSortKeys("customer"), f.checkSortKeys("other", "kept")))
	f.StartProcesses(down)
	// A purge that no write follows is flushed only after half a minute.
	marker := rand.Text()
	f.writeItems("marker", client.Put("", []byte(marker)))
	f.flushStores(marker)
	f.waitForErasure("*", secrets...)
	f.waitUntilNoErasureIsPending(down)
	f.Restart(f.ListNodes()...)
	testutil.RequireNoError(t, errors.Join(f.checkSortKeys("customer"), f.checkSortKeys("other", "kept")))
}
