package security_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	getPath   = keelsonv1connect.StoreServiceGetProcedure
	writePath = keelsonv1connect.StoreServiceWriteProcedure
	getBody   = `{"partitionKey":"k"}`
	writeBody = `{"partitionKey":"k","mutations":[{"put":{"value":"eA=="}}]}`
)

func (c credential) dialNative(t *testing.T, process *devcluster.Process, role wire.Role) (*transport.Conn, error) {
	t.Helper()
	conn, err := transport.Dial(t.Context(), process.Address, transport.Config{
		Hello:         func() *wire.Hello { return &wire.Hello{Role: role, Token: c.token} },
		MakeClientTLS: func() *tls.Config { return c.makeTLSConfig(t) },
	})
	if err == nil {
		t.Cleanup(conn.Close)
	}
	return conn, err
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	var readerToken, expiredToken string
	c := startSecuredCluster(t, func(c *securedCluster) {
		readerToken = runKeelson(t, "cert", "token", "dashboard", "--grant", "reader", "--tokens-file", c.getPath("tokens"))
		var err error
		expiredToken, err = security.CreateToken(c.getPath("tokens"), "old", []security.Grant{{Role: security.RoleAdmin}}, -time.Minute)
		testutil.RequireNoError(t, err)
	})
	admin := c.issueCertificate(t, "ops", "--grant", "admin")
	t.Run("main job", func(t *testing.T) { checkMainJob(t, c, admin) })
	t.Run("invalid credentials", func(t *testing.T) { checkInvalidCredentials(t, c, expiredToken) })
	t.Run("peer messages", func(t *testing.T) { checkPeerMessages(t, c, admin) })
	t.Run("roles", func(t *testing.T) { checkRoles(t, c, c.useToken(readerToken), admin) })
	t.Run("table grants", func(t *testing.T) { checkTableGrants(t, c, admin) })
	t.Run("audit log", func(t *testing.T) { checkAuditLog(t, c) })
	t.Run("batch", func(t *testing.T) { checkBatch(t, c) })
	t.Run("reload", func(t *testing.T) { checkReload(t, c, c.useToken(readerToken)) })
}

func checkMainJob(t *testing.T, c *securedCluster, admin credential) {
	writer := c.issueCertificate(t, "tracker", "--grant", "writer")
	native := c.newClient(t, writer)
	_, err := native.Put(t.Context(), "k", "", []byte("saved"))
	testutil.RequireNoError(t, err)
	result, err := native.Call(t.Context(), client.Message{Type: "shipment", ID: "s", Method: "charge", Input: []byte(`{"cents":500}`)})
	testutil.RequireNoError(t, err)
	checkText(t, "workflow call", string(result.Output), "500")
	checkText(t, "HTTP get", writer.sendHTTP(t, c.node, getPath, getBody), "c2F2ZWQ=")
	checkText(t, "command", runKeelson(t, append([]string{"get", "k", "", "--endpoints", c.node.Address}, writer.listFlags()...)...), "saved")
	for _, process := range []*devcluster.Process{c.node, c.manager} {
		checkText(t, "pprof", admin.sendHTTP(t, process, "/debug/pprof/goroutine?debug=1", ""), "200 OK goroutine profile")
		checkText(t, "health check", c.useToken("").sendHTTP(t, process, "/healthz", ""), "200 OK")
	}
}

func checkInvalidCredentials(t *testing.T, c *securedCluster, expiredToken string) {
	// Both certificates have the most powerful role.
	request := security.CertificateRequest{Name: "expired", Grants: []security.Grant{{Role: security.RoleNode}}, Hosts: []string{"127.0.0.1"}, Validity: -time.Minute}
	expired, err := security.IssueCertificate(c.certificateDirectory, request)
	testutil.RequireNoError(t, err)
	other := &securedCluster{certificateDirectory: t.TempDir()}
	runKeelson(t, "cert", "ca", "--cert-dir", other.certificateDirectory)
	foreign := other.issueCertificate(t, "foreign", "--grant", "node", "--host", "127.0.0.1")
	foreign.files.CAFile = expired.CAFile

	for name, test := range map[string]struct {
		presented credential
		expected  string
	}{
		"plaintext":           {credential{}, "this port requires TLS"},
		"missing":             {c.useToken(""), "a client certificate or a token is required"},
		"unknown token":       {c.useToken("keelson_unknown"), "the token is unknown"},
		"expired token":       {c.useToken(expiredToken), "expired at"},
		"expired certificate": {credential{files: expired}, "expired certificate"},
		"foreign certificate": {foreign, "unknown certificate authority"},
	} {
		_, err := c.newClient(t, test.presented).Put(t.Context(), "k", "", []byte("refused"))
		if checkErrorText(t, name, err, test.expected); !errors.Is(err, client.ErrUnauthenticated) {
			t.Errorf("%s: code = %s", name, client.GetCode(err))
		}
		for _, process := range c.ListProcesses(devcluster.RoleNode, devcluster.RoleManager) {
			for _, role := range []wire.Role{wire.Role_ROLE_CLIENT, wire.Role_ROLE_WORKER, wire.Role_ROLE_NODE, wire.Role_ROLE_MANAGER} {
				_, err := test.presented.dialNative(t, process, role)
				checkErrorText(t, name+" on the native port of "+process.Name, err, test.expected)
			}
			for path, body := range map[string]string{"/metrics": "", "/debug/pprof/heap": "", writePath: writeBody} {
				// A refused TLS handshake can reach the HTTP client as an alert or as a reset.
				if result := test.presented.sendHTTP(t, process, path, body); strings.HasPrefix(result, "200") {
					t.Errorf("%s: %s of %s answered %.100q", name, path, process.Name, result)
				} else if test.presented.files.CertFile == "" && name != "plaintext" && body == "" {
					checkText(t, name+" for "+path, result, test.expected)
				}
			}
		}
	}
	checkText(t, "value after the refused writes", c.issueCertificate(t, "check", "--grant", "reader").sendHTTP(t, c.node, getPath, getBody), "c2F2ZWQ=")
}

func checkPeerMessages(t *testing.T, c *securedCluster, admin credential) {
	worker := c.issueCertificate(t, "handler", "--grant", "worker")
	for _, process := range []*devcluster.Process{c.node, c.manager} {
		for role, presented := range map[wire.Role]credential{wire.Role_ROLE_CLIENT: admin, wire.Role_ROLE_WORKER: worker} {
			for _, claimed := range []wire.Role{wire.Role_ROLE_NODE, wire.Role_ROLE_MANAGER} {
				_, err := presented.dialNative(t, process, claimed)
				checkErrorText(t, "claim of "+claimed.String(), err, "permission denied")
			}
			for _, frameType := range []wire.FrameType{wire.FrameType_FRAME_TYPE_PEER, wire.FrameType_FRAME_TYPE_CONTROL, wire.FrameType_FRAME_TYPE_CONSENSUS} {
				conn, err := presented.dialNative(t, process, role)
				testutil.RequireNoError(t, err)
				conn.Send(frameType, testutil.RawMessage(nil))
				// The timeout is below the idle timeout, so only the frame can make the server close the connection.
				timer := time.AfterFunc(harness.RecoveryTimeout, func() { conn.CloseWithError(context.DeadlineExceeded) })
				if err := conn.ReadFrames(func([]transport.Frame) {}); errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("%s kept the connection of %v open after %v", process.Name, role, frameType)
				}
				timer.Stop()
			}
		}
	}
	_, err := c.newClient(t, admin).InvokeWorkflow(t.Context(), "", "s", "Transfer", nil)
	checkErrorText(t, "node-only workflow method", err, "permission_denied")
}

func checkRoles(t *testing.T, c *securedCluster, reader, admin credential) {
	native := c.newClient(t, reader)
	_, err := native.Get(t.Context(), "k", "")
	testutil.RequireNoError(t, err)
	_, putError := native.Put(t.Context(), "k", "", nil)
	_, callError := native.Call(t.Context(), client.Message{Type: "shipment", ID: "s", Method: "get"})
	_, cancelError := native.CancelWorkflow(t.Context(), &keelsonv1.CancelRequest{Type: "shipment", Id: "s"})
	_, dropError := native.GetAdmin().DropTable(t.Context(), &keelsonv1.DropTableRequest{Table: "default"})
	for index, err := range []error{putError, callError, cancelError, dropError} {
		if !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("native operation %d of a reader = %v", index, err)
		}
	}
	for path, body := range map[string]string{
		writePath: writeBody, "/debug/pprof/heap": "",
		keelsonv1connect.WorkflowServiceCallProcedure:   `{"type":"shipment","id":"s","method":"get"}`,
		keelsonv1connect.WorkflowServiceSendProcedure:   `{"type":"shipment","id":"s","method":"get"}`,
		keelsonv1connect.WorkflowServiceRetryProcedure:  `{"type":"shipment","id":"s"}`,
		keelsonv1connect.WorkflowServiceCancelProcedure: `{"type":"shipment","id":"s"}`,
		keelsonv1connect.AdminServiceDrainNodeProcedure: `{"node":"node-0"}`,
	} {
		checkText(t, "reader on "+path, reader.sendHTTP(t, c.node, path, body), "403 Forbidden")
	}
	checkText(t, "reader on the manager's pprof", reader.sendHTTP(t, c.manager, "/debug/pprof/heap", ""), "403 Forbidden")
	checkText(t, "reader on metrics", reader.sendHTTP(t, c.manager, "/metrics", ""), "200 OK")
	checkText(t, "reader on status", reader.sendHTTP(t, c.node, keelsonv1connect.AdminServiceGetStatusProcedure, "{}"), "200 OK")

	_, err = admin.dialNative(t, c.node, wire.Role_ROLE_WORKER)
	checkErrorText(t, "admin as a native worker", err, "permission denied")
	http2 := &http.Transport{TLSClientConfig: admin.makeTLSConfig(t), ForceAttemptHTTP2: true}
	defer http2.CloseIdleConnections()
	stream, err := keelsonv1connect.NewWorkerServiceClient(&http.Client{Transport: http2}, "https://"+c.node.HTTPAddress, connect.WithGRPC()).Attach(t.Context())
	testutil.RequireNoError(t, err)
	_, err = stream.Receive()
	checkErrorText(t, "admin as a gRPC worker", err, "permission_denied")
}

func checkTableGrants(t *testing.T, c *securedCluster, admin credential) {
	administrator := c.newClient(t, admin)
	_, err := administrator.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: "orders", PartitionCount: 1})
	testutil.RequireNoError(t, err)
	limited := c.issueCertificate(t, "orders-app", "--grant", "writer:orders")
	native := c.newClient(t, limited)
	_, err = native.SelectTable("orders").Put(t.Context(), "k", "", nil)
	testutil.RequireNoError(t, err)
	_, err = native.Get(t.Context(), "k", "")
	checkErrorText(t, "native get in another table", err, "permission_denied")
	_, err = native.ListWorkflows(t.Context(), &keelsonv1.ListRequest{})
	checkErrorText(t, "native list in another table", err, "permission_denied")
	checkText(t, "HTTP get in its table", limited.sendHTTP(t, c.node, getPath, `{"table":"orders","partitionKey":"k"}`), "200 OK")
	checkText(t, "HTTP get in another table", limited.sendHTTP(t, c.node, getPath, getBody), "403 Forbidden")
	checkText(t, "HTTP list in another table", limited.sendHTTP(t, c.node, keelsonv1connect.WorkflowServiceListProcedure, "{}"), "403 Forbidden")

	// The body names the granted table, but the partition belongs to another one.
	layout, err := administrator.GetLayout(t.Context())
	testutil.RequireNoError(t, err)
	index := layout.FindPartitionIndex("k")
	conn, err := limited.dialNative(t, c.FindProcess(layout.Routes[index].Primary), wire.Role_ROLE_CLIENT)
	testutil.RequireNoError(t, err)
	conn.Send(wire.FrameType_FRAME_TYPE_REQUEST, &wire.Request{
		Id: 1, Partition: uint64(id.MakePartition(id.Table(layout.TableID), uint32(index))), Get: &keelsonv1.GetRequest{Table: "orders", PartitionKey: "k"},
	})
	response := &wire.Response{}
	_ = conn.ReadFrames(func(frames []transport.Frame) { conn.CloseWithError(response.UnmarshalVT(frames[0].Payload)) })
	if response.Id != 1 || response.Code == wire.Code_CODE_OK || response.Get != nil {
		t.Errorf("get with a mismatched table = %v", response)
	}
}

func checkReload(t *testing.T, c *securedCluster, reader credential) {
	open := c.newClient(t, reader)
	_, err := open.Get(t.Context(), "k", "")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.Truncate(c.getPath("tokens"), 0))
	replacement := c.useToken(runKeelson(t, "cert", "token", "new", "--grant", "reader", "--tokens-file", c.getPath("tokens")))
	for _, process := range []*devcluster.Process{c.node, c.manager} {
		c.issueCertificate(t, process.Name, "--grant", "node", "--host", "127.0.0.1,renewed.test", "--overwrite")
		for _, address := range []string{process.Address, process.HTTPAddress} {
			config := replacement.makeTLSConfig(t)
			config.ServerName = "renewed.test"
			testutil.WaitUntil(t, harness.RecoveryTimeout, address+" presents the renewed certificate", func() bool {
				conn, err := tls.Dial("tcp", address, config)
				return err == nil && conn.Close() == nil
			})
		}
	}
	checkText(t, "new token", replacement.sendHTTP(t, c.node, getPath, getBody), "200 OK")
	checkText(t, "removed token", reader.sendHTTP(t, c.node, getPath, getBody), "401 Unauthorized")
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the open connections of the removed token are closed", func() bool {
		_, err := open.Get(t.Context(), "k", "")
		return errors.Is(err, client.ErrUnauthenticated)
	})
}

func TestListeningBeyondLoopbackRequiresTLS(t *testing.T) {
	t.Parallel()
	for _, role := range [][]string{{"node", "--name", "n", "--rack", "r"}, {"manager"}} {
		for _, flag := range []string{"--listen", "--http-listen"} {
			ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
			arguments := append(role, "--data-dir", t.TempDir(), "--managers", "127.0.0.1:1",
				"--listen", "127.0.0.1:1", "--http-listen", "127.0.0.1:2", flag, "0.0.0.0:3")
			output, err := exec.CommandContext(ctx, harness.GetBinary(), arguments...).CombinedOutput()
			cancel()
			if checkText(t, role[0]+" "+flag, string(output), "refusing to listen on 0.0.0.0:3 without TLS"); err == nil {
				t.Errorf("%s %s exited with status 0", role[0], flag)
			}
		}
	}
}

func TestVerifyEndsOnceItsWorkerIsRefused(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, func(*securedCluster) {})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	arguments := append(c.issueCertificate(t, "ops", "--grant", "admin").listFlags(), "--endpoints", c.node.Address, "verify", "--workflows", "1", "--duration", "1h")
	output, _ := exec.CommandContext(ctx, harness.GetBinary(), arguments...).CombinedOutput()
	checkText(t, "verify", string(output), "run the worker for --workflows")
}
