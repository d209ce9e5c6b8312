package upgrade_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestCallWithoutRequestIDIsNotSentToFormat1Primary(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, oldBinary: harness.GetReleasedBinary(t), newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, WorkerCount: 1, PartitionCount: 1},
		Configure: func(spec *devcluster.Spec) { spec.Binary = f.oldBinary },
	})
	upgraded := f.ListNodes()[0]
	_, err := f.RunCommand(t.Context(), "node", "drain", upgraded.Name, "--keep-replicas", "--timeout", timeout.String())
	testutil.RequireNoError(t, err)
	f.replaceBinary(f.newBinary, upgraded)
	f.WaitUntilHealthy()

	workflows := keelsonv1connect.NewWorkflowServiceClient(http.DefaultClient, "http://"+upgraded.HTTPAddress)
	request := &keelsonv1.CallRequest{Type: "shipment", Id: "s", Method: "charge", Input: []byte(`{"cents":1}`)}
	f.WaitUntil(timeout, "the upgraded node answers", func() error {
		if _, err = workflows.Call(t.Context(), request); connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
		return nil
	})
	testutil.RequireValue(t, "the code of the call", connect.CodeOf(err), connect.CodeInvalidArgument)
}
