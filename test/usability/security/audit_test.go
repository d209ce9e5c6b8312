package security_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

// sendDestructiveCalls uses the identity "native-app" on the native port, and "http-app" on the HTTP port.
func sendDestructiveCalls(t *testing.T, c *securedCluster) {
	native := c.newClient(t, c.issueCertificate(t, "native-app", "--grant", "writer"))
	testutil.RequireNoError(t, native.Send(t.Context(), client.Message{Type: "t", ID: "audited", Method: "m"}))
	_, err := native.RetryWorkflow(t.Context(), &keelsonv1.RetryRequest{Type: "t", Id: "other"})
	checkErrorText(t, "retry without a skip", err, "not_found")
	_, err = native.RetryWorkflow(t.Context(), &keelsonv1.RetryRequest{Type: "t", Id: "audited", SkipMessage: true})
	checkErrorText(t, "retry with a skip", err, "no failed message")
	_, err = native.CancelWorkflow(t.Context(), &keelsonv1.CancelRequest{Type: "t", Id: "audited"})
	testutil.RequireNoError(t, err)
	_, err = native.DeleteDeadLetters(t.Context(), &keelsonv1.DeleteDeadLettersRequest{Type: "t", Id: "audited", DeadLetterIds: []string{"00"}})
	checkErrorText(t, "deletion of a dead letter", err, "no dead letter")
	_, err = native.Purge(t.Context(), &keelsonv1.PurgeRequest{PartitionKey: "audited"})
	testutil.RequireNoError(t, err)

	overHTTP := c.issueCertificate(t, "http-app", "--grant", "writer")
	for path, body := range map[string]string{
		keelsonv1connect.WorkflowServiceRetryProcedure:             `{"type":"t","id":"audited","skipMessage":true,"requestId":"r"}`,
		keelsonv1connect.WorkflowServiceCancelProcedure:            `{"type":"t","id":"audited"}`,
		keelsonv1connect.WorkflowServiceDeleteDeadLettersProcedure: `{"type":"t","id":"audited","deadLetterIds":["00"]}`,
	} {
		checkText(t, path, overHTTP.sendHTTP(t, c.node, path, body), "404 Not Found")
	}
	checkText(t, "purge", overHTTP.sendHTTP(t, c.node, keelsonv1connect.StoreServicePurgeProcedure, `{"partitionKey":"audited"}`), "200 OK")
}

// listAuditedActions returns the distinct audit records of all nodes, sorted.
func listAuditedActions(t *testing.T, c *securedCluster) (actions []string) {
	for _, node := range c.ListProcesses(devcluster.RoleNode) {
		log, err := os.ReadFile(node.LogPath)
		testutil.RequireNoError(t, err)
		if strings.Contains(string(log), "keelson_") {
			t.Errorf("the log of %s holds a token", node.Name)
		}
		for _, record := range parseLog(t, log) {
			if record["audit"] != true {
				continue
			}
			action := fmt.Sprint(record["identity"], " ", record["method"])
			if record["allowed"] == false {
				action += " denied"
			} else if strings.Contains(fmt.Sprint(record["request"]), `="audited"`) {
				action += " audited"
			}
			actions = append(actions, action)
		}
	}
	slices.Sort(actions)
	return slices.Compact(actions)
}

func checkAuditLog(t *testing.T, c *securedCluster) {
	sendDestructiveCalls(t, c)
	files := c.issueCertificate(t, "other-worker", "--grant", "worker:other").files
	worker := workflow.NewWorker(workflow.Config{
		Endpoints: c.ListEndpoints(), Tables: []string{"default"}, CAFile: files.CAFile, CertFile: files.CertFile, KeyFile: files.KeyFile,
	})
	worker.Register(workflow.NewType[int]("t"))
	checkErrorText(t, "worker of another table", worker.Run(t.Context()), "permission denied")
	expected := []string{
		"dashboard DrainNode denied", "dashboard DropTable denied", "ops CreateTable", "setup InitCluster",
		"dashboard Write denied", "dashboard Call denied", "dashboard Send denied", "dashboard Retry denied", "dashboard Cancel denied",
		"dashboard /debug/pprof/heap denied", "ops /keelson.v1.WorkerService/Attach denied", "ops Transfer denied",
		"orders-app Get denied", "orders-app List denied", "handler Connect denied", "ops Connect denied",
		"other-worker RegisterWorker denied",
	}
	// The node forwards the HTTP calls under its own identity.
	for _, identity := range []string{"native-app", "http-app", c.node.Name} {
		for _, method := range []string{"Retry", "Cancel", "DeleteDeadLetters", "Purge"} {
			expected = append(expected, identity+" "+method+" audited")
		}
	}
	slices.Sort(expected)
	var actions []string
	defer func() { t.Logf("audited actions = %q, expected %q", actions, expected) }()
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the audit records are written", func() bool {
		actions = listAuditedActions(t, c)
		return len(actions) >= len(expected)
	})
	testutil.RequireValue(t, "the equality of the audited actions", slices.Equal(actions, expected), true)
}
