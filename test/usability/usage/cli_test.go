package usage_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestCommands(t *testing.T) {
	cluster := startDevCluster(t, harness.GetBinary(), t.TempDir())
	t.Run("status", cluster.checkStatus)
	t.Run("items", cluster.checkItems)
	t.Run("control characters", cluster.checkControlCharacters)
	t.Run("workflows", cluster.checkWorkflows)
	t.Run("curl", cluster.checkCurl)
	t.Run("alert metrics", cluster.checkAlertMetrics)
	t.Run("top", cluster.checkTop)
	t.Run("tables", cluster.checkTables)
	t.Run("partitions", cluster.checkPartitions)
	t.Run("membership", cluster.checkMembership)
}

func (c *devCluster) checkStatus(t *testing.T) {
	status := decodeJSON[map[string]any](t, c.getOutput(t, "status", "--json", "--wait"))
	testutil.RequireEqual(t, status["partition_count"], 64.0)
	testutil.RequireEqual(t, status["partitions_without_primary"], 0.0)
	testutil.RequireEqual(t, status["partitions_under_replicated"], 0.0)
	if _, isNumber := status["reconfigurations_total"].(float64); !isNumber {
		t.Fatalf("reconfigurations_total is %#v, expected a number", status["reconfigurations_total"])
	}
	requireContains(t, c.getOutput(t, "status"), "64, 0 without a primary")
}

func (c *devCluster) checkItems(t *testing.T) {
	c.runCommand(t, "get", "shipment-1", "status").requireFailure(t, 3, "no item")
	written := decodeJSON[struct{ Version uint64 }](t, c.getOutput(t, "put", "shipment-1", "status", "loaded", "--if-version", "0", "--json"))
	c.runCommand(t, "put", "shipment-1", "status", "lost", "--if-version", "0").requireFailure(t, 4, "version")
	c.getOutput(t, "put", "shipment-1", "status", "in transit", "--if-version", fmt.Sprint(written.Version))
	testutil.RequireEqual(t, c.getOutput(t, "get", "shipment-1", "status"), "in transit")

	const binaryValue = "\xef\xbb\xbf\x00\xff\r\n"
	c.runWithInput(t, binaryValue, "put", "shipment-1", "label", "--file", "-").requireSuccess(t)
	testutil.RequireEqual(t, c.runCommand(t, "get", "shipment-1", "label", "--raw").stdout, binaryValue)
	c.runWithInput(t, strings.Repeat("x", 1<<20+1), "put", "shipment-1", "label", "--file", "-").requireFailure(t, 1, "1048577")
	c.runCommand(t, "put", "", "status", "x").requireFailure(t, 1, "empty")
	c.runCommand(t, "get", "shipment-1", "status", "--table", "absent").requireFailure(t, 3, "absent")

	testutil.RequireEqual(t, c.getOutput(t, "incr", "shipment-1", "parcels", "5", "--request-id", "r1"), "5")
	testutil.RequireEqual(t, c.getOutput(t, "incr", "shipment-1", "parcels", "5", "--request-id", "r1"), "5")
	testutil.RequireEqual(t, c.getOutput(t, "incr", "shipment-1", "parcels", "--", "-2"), "3")

	c.getOutput(t, "delete", "shipment-1", "label")
	testutil.RequireEqual(t, strings.Count(c.getOutput(t, "scan", "shipment-1"), "\n"), 2)
	type page struct {
		Items         []struct{ Value []byte }
		NextPageToken string `json:"next_page_token"`
	}
	first := decodeJSON[page](t, c.getOutput(t, "scan", "shipment-1", "--reverse", "--limit", "1", "--json"))
	second := decodeJSON[page](t, c.getOutput(t, "scan", "shipment-1", "--reverse", "--page-token", first.NextPageToken, "--json"))
	testutil.RequireEqual(t, fmt.Sprintf("%s %s", first.Items, second.Items), "[{in transit}] [{3}]")
}

func (c *devCluster) checkControlCharacters(t *testing.T) {
	const key = "<b>\x1b[2J\u009b\u202e\nlevel=ERROR"
	c.getOutput(t, "put", key, key, key)
	c.getOutput(t, "workflow", "call", "shipment", key, "charge", `{"cents": 1}`)
	texts := []string{
		c.getOutput(t, "scan", key), c.getOutput(t, "scan", key, "--json"), c.getOutput(t, "workflow", "list"),
		c.runCommand(t, "put", key, key, "x", "--if-version", "0").stderr, c.runCommand(t, "workflow", "call", "shipment", key, key).stderr,
		c.runCommand(t, "table", "create", key).stderr,
	}
	requireContains(t, texts[0], `<b>\x1b[2J\u009b\u202e\nlevel=ERROR`)
	for _, process := range slices.Concat(c.processes[devcluster.RoleManager], c.processes[devcluster.RoleNode], c.processes[devcluster.RoleWorker]) {
		texts = append(texts, readFile(t, process.LogPath))
	}
	for _, text := range texts {
		if strings.ContainsAny(text, "\x1b\u009b\u202e") || strings.Contains(text, "\nlevel=ERROR") {
			t.Errorf("output holds an unescaped control character: %q", text)
		}
	}
}

type shipmentOutput struct {
	Step        int
	BilledCents int `json:"billed_cents"`
}

func (c *devCluster) checkWorkflows(t *testing.T) {
	for range 2 {
		output := c.getOutput(t, "workflow", "call", "shipment", "shipment-2", "charge", `{"cents": 500}`, "--request-id", "r1")
		testutil.RequireEqual(t, decodeJSON[shipmentOutput](t, output), shipmentOutput{Step: 1, BilledCents: 500})
	}
	c.runWithInput(t, "\ufeff{\r\n\"cents\": 25}\r\n", "workflow", "send", "shipment", "shipment-2", "charge", "--file", "-").requireSuccess(t)
	testutil.WaitUntil(t, waitTimeout, "both charges are billed", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.directory, "billing-*.jsonl"))
		var ledger string
		for _, path := range paths {
			ledger += readFile(t, path)
		}
		return strings.Contains(ledger, `"cents":500`) && strings.Contains(ledger, `"cents":25`)
	})
	c.getOutput(t, "workflow", "send", "shipment", "shipment-2", "scan", "{}", "--delay", "1h")
	requireContains(t, c.getOutput(t, "workflow", "describe", "shipment", "shipment-2"), "running", "525", "delayed message")
	c.getOutput(t, "workflow", "retry", "shipment", "shipment-2")
	c.getOutput(t, "workflow", "cancel", "shipment", "shipment-2", "--yes")
	testutil.RequireEqual(t, strings.Join(strings.Fields(c.getOutput(t, "workflow", "list", "shipment", "--status", "cancelled")), " "),
		"TYPE ID STATUS shipment shipment-2 cancelled")
	c.runCommand(t, "workflow", "describe", "shipment", "absent").requireFailure(t, 3, "absent")
}

func (c *devCluster) checkCurl(t *testing.T) {
	post := func(method, body string) string {
		return runProgram(t, "", nil, "curl", "-sS", "--fail-with-body", "-H", "Content-Type: application/json", "-d", body,
			c.getURL("/keelson.v1."+method)).requireSuccess(t)
	}
	post("StoreService/Write", `{"partitionKey": "shipment-3", "mutations": [{"put": {"sortKey": "status", "value": "bG9hZGVk"}}]}`)
	read := decodeJSON[struct{ Item struct{ Value []byte } }](t, post("StoreService/Get", `{"partitionKey": "shipment-3", "sortKey": "status"}`))
	testutil.RequireEqual(t, string(read.Item.Value), "loaded")
	called := decodeJSON[struct{ Output []byte }](t,
		post("WorkflowService/Call", `{"type": "shipment", "id": "shipment-3", "method": "charge", "requestId": "r1", "input": "eyJjZW50cyI6IDUwMH0="}`))
	testutil.RequireEqual(t, decodeJSON[shipmentOutput](t, string(called.Output)), shipmentOutput{Step: 1, BilledCents: 500})
}

func (c *devCluster) checkAlertMetrics(t *testing.T) {
	var metrics string
	for _, process := range slices.Concat(c.processes[devcluster.RoleManager], c.processes[devcluster.RoleNode]) {
		metrics += runProgram(t, "", nil, "curl", "-sS", "--fail", "http://"+process.HTTPAddress+"/metrics").requireSuccess(t)
	}
	var documents string
	for _, path := range []string{"deploy/prometheus/alerts.yml", "docs/operations/deploy.md", "docs/operations/runbooks.md",
		"docs/operations/recovery.md", "docs/internals/deployment.md"} {
		documents += readFile(t, repositoryRoot, path)
	}
	for _, name := range regexp.MustCompile(`\bkeelson_[a-z_]+`).FindAllString(documents, -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("no process exports the metric %s", name)
		}
	}
}

func (c *devCluster) checkTop(t *testing.T) {
	lines := strings.Repeat(`{"partition_key":"hot-shipment","value":""}`+"\n"+`{"partition_key":"other","value":""}`+"\n", 200)
	testutil.WaitUntil(t, waitTimeout, "top names the hot key", func() bool {
		c.runWithInput(t, lines, "import").requireSuccess(t)
		return strings.Contains(c.getOutput(t, "top"), "hot-shipment")
	})
}

func (c *devCluster) checkTables(t *testing.T) {
	c.getOutput(t, "table", "create", "depots", "--partitions", "4")
	c.getOutput(t, "put", "depot-1", "city", "Leeds", "--table", "depots")
	c.runCommand(t, "get", "depot-1", "city").requireFailure(t, 3, "no item")
	requireContains(t, c.getOutput(t, "__complete", "table", "drop", ""), "depots\n")

	c.getOutput(t, "table", "set-replicas", "depots", "5")
	described := decodeJSON[struct{ Replicas []any }](t, c.getOutput(t, "partition", "describe", "0", "--table", "depots", "--json"))
	testutil.RequireEqual(t, len(described.Replicas), 5)
	c.runCommand(t, "table", "set-replicas", "depots", "3").requireFailure(t, 2, "--yes")

	c.runCommand(t, "table", "drop", "depots").requireFailure(t, 2, "--yes")
	testutil.RequireEqual(t, c.getOutput(t, "get", "depot-1", "city", "--table", "depots"), "Leeds")
	c.getOutput(t, "table", "drop", "depots", "--yes")
	testutil.RequireEqual(t, strings.Contains(c.getOutput(t, "table", "list"), "depots"), false)
}

func (c *devCluster) checkPartitions(t *testing.T) {
	type replica struct{ Node, Role string }
	described := decodeJSON[struct {
		Partition int
		Replicas  []replica
	}](t, c.getOutput(t, "partition", "describe", "--partition-key", "shipment-1", "--json"))
	index := fmt.Sprint(described.Partition)
	secondary := described.Replicas[slices.IndexFunc(described.Replicas, func(r replica) bool { return r.Role == "secondary" })].Node
	requireContains(t, c.getOutput(t, "partition", "move-primary", index, secondary), secondary+" is the primary")
	requireContains(t, c.getOutput(t, "partition", "describe", index), "default/"+index, secondary)
	testutil.RequireEqual(t, strings.Count(c.getOutput(t, "partition", "list"), "\n"), 64)
	c.runCommand(t, "partition", "force-recover", index, "--yes").requireFailure(t, 4, "quorum")
}

func (c *devCluster) checkMembership(t *testing.T) {
	testutil.RequireEqual(t, strings.Count(c.getOutput(t, "manager", "list"), "leader"), 1)
	requireContains(t, c.getOutput(t, "node", "drain", "node-4"), "Drained node-4")
	requireContains(t, strings.Join(strings.Fields(c.getOutput(t, "node", "list")), " "), "up, drained 0 0")
	c.getOutput(t, "node", "undrain", "node-4")
	testutil.RequireEqual(t, strings.Contains(c.getOutput(t, "node", "list"), "draining"), false)
	c.runCommand(t, "node", "drain", "node-9").requireFailure(t, 3, "node-9")
}
