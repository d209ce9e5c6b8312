package isolation

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// fillPipe writes empty lines until the FIFO at path accepts no byte.
func fillPipe(t *testing.T, path string) {
	descriptor, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	for _, byteCount := range []int{os.Getpagesize(), 1} {
		for err = nil; err == nil; {
			_, err = syscall.Write(descriptor, []byte(strings.Repeat("\n", byteCount)))
		}
	}
	testutil.RequireNoError(t, syscall.Close(descriptor))
}

// drainPipe reads the pipe until stopDraining is called, which returns all that was written before that call.
func drainPipe(t *testing.T, reader *os.File) (stopDraining func() string) {
	const endMarker = "end of the drained log"
	var log strings.Builder
	var draining sync.WaitGroup
	draining.Go(func() {
		for lines := bufio.NewReader(reader); ; {
			line, err := lines.ReadString('\n')
			if err != nil || strings.Contains(line, endMarker) {
				return
			}
			log.WriteString(line)
		}
	})
	return func() string {
		_, err := fmt.Fprintln(reader, endMarker)
		testutil.RequireNoError(t, err)
		draining.Wait()
		return log.String()
	}
}

// startWithFullLog starts a cluster whose processes log to a full pipe, and returns the pipe's reader.
func startWithFullLog(t *testing.T) (*harness.Cluster, *os.File) {
	return startShapeWithFullLog(t, devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3})
}

// startShapeWithFullLog fills the pipe after the start, because InitCluster needs an audit record.
// If nodeIndexes is not empty, only those nodes log to the pipe.
func startShapeWithFullLog(t *testing.T, shape devcluster.Shape, nodeIndexes ...int) (*harness.Cluster, *os.File) {
	path := filepath.Join(t.TempDir(), "log")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDWR|syscall.O_NONBLOCK, 0)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	stopDraining := drainPipe(t, reader)
	cluster := harness.Start(t, harness.Options{
		Shape: shape,
		Configure: func(spec *devcluster.Spec) {
			if len(nodeIndexes) == 0 || spec.Role == devcluster.RoleNode && slices.Contains(nodeIndexes, spec.Index) {
				spec.Prefix = []string{"sh", "-c", `exec "$@" 2>"$0"`, path}
			}
		},
	})
	stopDraining()
	fillPipe(t, path)
	return cluster, reader
}

func TestFatalErrorEndsProcessWithFullLogPipe(t *testing.T) {
	cluster, _ := startWithFullLog(t)
	for _, process := range []*harness.Process{cluster.ListNodes()[0], cluster.ListManagers()[0]} {
		process.AllowExit()
		// Like a panic, SIGABRT makes the runtime write a trace before it exits.
		testutil.RequireNoError(t, syscall.Kill(process.GetPID(), syscall.SIGABRT))
		testutil.WaitUntil(t, harness.RecoveryTimeout, process.Name+" has exited", func() bool { return !process.IsRunning() })
	}
}

func TestServerLeavesSharedLogPipeBlocking(t *testing.T) {
	// The server exits after the start of its log, because its directory is a file. The reader begins a second later.
	const script = `{ "$0" manager --data-dir /dev/null --managers 127.0.0.1:7400; seq 100000; } 2>&1 | { sleep 1; tail -n 1; }`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, harness.GetBinary()).Output()
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the last line of the next program", string(output), "100000\n")
}

var singleNodeShape = devcluster.Shape{ManagerCount: 1, NodeCount: 1, RackCount: 1, ReplicaCount: 1}

func createAuditedTable(t *testing.T, store *client.Client) error {
	_, err := store.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: "audited", PartitionCount: 1, ReplicaCount: 1})
	return err
}

// requireAdminRefusal repeats the call, because the client tries other nodes until its deadline, which can precede the first answer.
func requireAdminRefusal(t *testing.T, cluster *harness.Cluster, createdCount int) {
	store := cluster.NewClient(client.WithDefaultTimeout(10 * time.Second))
	testutil.WaitUntil(t, harness.RecoveryTimeout, "CreateTable is refused for its audit record", func() bool {
		err := createAuditedTable(t, store)
		if err == nil {
			t.Fatal("CreateTable ran without an audit record")
		}
		return strings.Contains(err.Error(), "audit record")
	})
	listed, err := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout)).GetAdmin().ListTables(t.Context(), &keelsonv1.ListTablesRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the number of tables besides the default one", len(listed.Tables)-1, createdCount)
}

// requireAuditAfterStall ends the stall, and requires that call then succeeds with a record of method. A refused call can
// have a record too, so the check applies to the second success.
func requireAuditAfterStall(t *testing.T, reader *os.File, method string, call func(index int) error) {
	var log string
	for index := range 2 {
		stopDraining := drainPipe(t, reader)
		testutil.WaitUntil(t, harness.RecoveryTimeout, method+" succeeds", func() bool { return call(index) == nil })
		log = stopDraining()
	}
	if !strings.Contains(log, `"method":"`+method+`"`) {
		t.Fatalf("%s has succeeded without an audit record; the log is %q", method, log)
	}
}

func TestNoAdminCallRunsWithoutAuditRecordWhileLogIsStalled(t *testing.T) {
	cluster, reader := startShapeWithFullLog(t, singleNodeShape)
	requireAdminRefusal(t, cluster, 0)
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	requireAuditAfterStall(t, reader, "CreateTable", func(index int) error {
		_, err := store.GetAdmin().CreateTable(t.Context(),
			&keelsonv1.CreateTableRequest{Name: fmt.Sprintf("table-%d", index), PartitionCount: 1, ReplicaCount: 1})
		return err
	})
	testutil.RequireNoError(t, reader.Close())
	requireAdminRefusal(t, cluster, 2)
}

func TestAdminCallMovesFromNodeWithStalledLog(t *testing.T) {
	cluster, _ := startShapeWithFullLog(t, devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3}, 0)
	endpoint := cluster.ListEndpoints()[0]
	const timeout = 4 * harness.RecoveryTimeout
	store, err := client.New([]string{endpoint}, client.WithDefaultTimeout(timeout))
	testutil.RequireNoError(t, err)
	defer func() { _ = store.Close() }()
	testutil.RequireNoError(t, createAuditedTable(t, store))
	_, err = cluster.RunCommand(t.Context(), "table", "set", "audited", "--default-ttl", "1h", "--wait=false", "--endpoints", endpoint, "--timeout", timeout.String())
	testutil.RequireNoError(t, err)
}

func TestNoPurgeRunsWithoutAuditRecordWhileLogIsStalled(t *testing.T) {
	cluster, reader := startWithFullLog(t)
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	request := &keelsonv1.PurgeRequest{PartitionKey: "purged", RequestId: "r1"}
	_, err := store.Put(t.Context(), request.PartitionKey, "", nil)
	testutil.RequireNoError(t, err)
	_, refusal := store.Purge(t.Context(), request)
	if refusal == nil || !strings.Contains(refusal.Error(), "audit record") {
		t.Fatalf("Purge returned %v, expected a refusal for its audit record", refusal)
	}
	testutil.RequireValue(t, "whether the refusal names its node", strings.Contains(refusal.Error(), "node node-"), true)
	testutil.RequireValue(t, "whether a request ID that was not looked up is unknown", client.IsOutcomeUnknown(refusal), true)
	writeKeys(t, store, 32, 1)
	_, err = store.Get(t.Context(), request.PartitionKey, "")
	testutil.RequireNoError(t, err)

	requireAuditAfterStall(t, reader, "Purge", func(int) error {
		_, err := store.Purge(t.Context(), &keelsonv1.PurgeRequest{PartitionKey: request.PartitionKey})
		return err
	})
}

func TestClusterStartsWithFullLogPipe(t *testing.T) {
	cluster, _ := startWithFullLog(t)
	cluster.Kill(cluster.ListProcesses()...)
	cluster.StartProcesses(cluster.ListProcesses()...)
	cluster.WaitUntilHealthy()
	writeKeys(t, cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout)), 32, 1)
}

// See journal/bugs/closed-log-is-not-reported.md.
func TestStatusReportsNodeThatCannotWriteAuditRecords(t *testing.T) {
	cluster, reader := startShapeWithFullLog(t, singleNodeShape)
	testutil.RequireNoError(t, reader.Close())
	requireAdminRefusal(t, cluster, 0)
	cluster.WaitForStatus(5*time.Second, "the status names the node's standard error", func(status *keelsonv1.GetStatusResponse) bool {
		return strings.Contains(status.String(), "standard error")
	})
}

func TestClusterFailsOverWithFullAndClosedLogPipes(t *testing.T) {
	cluster, reader := startWithFullLog(t)
	store := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	failed := cluster.FindPrimary(0)
	cluster.Kill(failed)
	writeKeys(t, store, 32, 1)
	cluster.StartProcesses(failed)
	cluster.WaitUntilHealthy()
	cluster.Terminate(failed)
	cluster.StartProcesses(failed)
	cluster.WaitUntilHealthy()

	testutil.RequireNoError(t, reader.Close())
	cluster.Kill(cluster.FindPrimary(0))
	writeKeys(t, store, 32, 1)
}

func TestAuditRecordSurvivesKillWhileLogIsStalled(t *testing.T) {
	cluster, reader := startShapeWithFullLog(t, singleNodeShape)
	creationError := createAuditedTable(t, cluster.NewClient(client.WithDefaultTimeout(3*time.Second)))
	processes := append(cluster.ListNodes(), cluster.ListManagers()...)
	cluster.Kill(processes...)

	testutil.RequireNoError(t, reader.SetReadDeadline(time.Now().Add(time.Second)))
	log, _ := io.ReadAll(reader) // The deadline ends it.
	cluster.StartProcesses(processes...)
	cluster.WaitUntilHealthy()
	listed, err := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout)).GetAdmin().ListTables(t.Context(), &keelsonv1.ListTablesRequest{})
	testutil.RequireNoError(t, err)
	if len(listed.Tables) > 1 && !strings.Contains(string(log), `"method":"CreateTable"`) {
		t.Fatalf("CreateTable returned %v and created the table, and the log has no audit record of that", creationError)
	}
}
