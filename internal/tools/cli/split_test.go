package cli

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// startAdminCluster returns the value of --endpoints for a cluster with one table. handle gets the other admin calls.
func startAdminCluster(t *testing.T, handle func(call *wire.Invocation) proto.Message) string {
	cluster := fakecluster.Start(t, func(_ int, request *wire.Request) *wire.Response {
		var response proto.Message = &keelsonv1.ListTablesResponse{Tables: []*keelsonv1.TableInfo{{Name: "default", Id: "1"}}}
		if request.Admin.GetMethod() != "ListTables" {
			response = handle(request.Admin)
		}
		body, err := proto.Marshal(response)
		if err != nil {
			t.Error(err)
		}
		return &wire.Response{Body: body}
	})
	return strings.Join(cluster.ListEndpoints(), ",")
}

func TestInterruptedSplitWaitsForItsCall(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var hasCallEnded atomic.Bool
	endpoints := startAdminCluster(t, func(call *wire.Invocation) proto.Message {
		if call.GetMethod() == "SplitTable" {
			interrupt()
			time.Sleep(20 * time.Millisecond)
			hasCallEnded.Store(true)
		}
		return &keelsonv1.SplitTableResponse{}
	})
	var output bytes.Buffer
	Run(ctx, []string{"table", "split", "default", "--partitions", "8", "--endpoints", endpoints, "--timeout", "5m"}, nil, &output, &output)
	if !hasCallEnded.Load() || !strings.Contains(output.String(), splitInterruption) {
		t.Fatalf("hasCallEnded is %v, and the output is %q", hasCallEnded.Load(), output.String())
	}
}

func TestRecoveryThatCompletesSplitRecoversChildren(t *testing.T) {
	const noQuorum, hasPrimary = byte(keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM), 0
	var mutex sync.Mutex
	partitionMap, mapCount := &keelsonv1.GetPartitionMapResponse{Health: []byte{noQuorum}}, 0
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	endpoints := startAdminCluster(t, func(call *wire.Invocation) proto.Message {
		mutex.Lock()
		defer mutex.Unlock()
		var request keelsonv1.ForceRecoverRequest
		switch {
		case call.GetMethod() == "GetPartitionMap":
			if mapCount++; mapCount > 10 {
				interrupt()
			}
			return proto.Clone(partitionMap)
		case call.GetMethod() != "ForceRecover":
			return &keelsonv1.GetStatusResponse{}
		case proto.Unmarshal(call.Body, &request) != nil || !request.Confirm:
		case request.Partition == 0:
			partitionMap = &keelsonv1.GetPartitionMapResponse{Health: []byte{noQuorum, noQuorum}, Indexes: []uint32{1, 2}}
		default:
			partitionMap.Health[request.Partition-1] = hasPrimary
		}
		return &keelsonv1.ForceRecoverResponse{SurvivingNodes: []string{"survivor"}, AbandonedNodes: []string{"lost"}}
	})
	var output bytes.Buffer
	exitCode := Run(ctx, []string{"cluster", "recover", "--lost", "lost", "--yes", "--endpoints", endpoints, "--timeout", "5m"}, nil, &output, &output)
	testutil.RequireValue(t, "the exit code after "+output.String(), exitCode, 0)
	if !strings.Contains(output.String(), "default/2") {
		t.Errorf("the output %q omits a child", output.String())
	}
}
