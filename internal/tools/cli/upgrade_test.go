package cli

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/testing/fakecluster"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestUpgradeSkipsNodesThatFailAfterItsStart(t *testing.T) {
	const maxCallCount = 40
	var callCount, listingCount atomic.Int64
	var hasStarted atomic.Bool
	cluster := fakecluster.Start(t, func(_ int, request *wire.Request) *wire.Response {
		var response proto.Message = &keelsonv1.UndrainNodeResponse{}
		switch request.Admin.GetMethod() {
		case "PlanUpgrade":
			response = &keelsonv1.PlanUpgradeResponse{Batches: []*keelsonv1.UpgradeBatch{{Nodes: []string{"healthy"}}, {Nodes: []string{"dead"}}}}
		case "DrainNode":
			var drain keelsonv1.DrainNodeRequest
			hasStarted.Store(true)
			response = &keelsonv1.DrainNodeResponse{Complete: proto.Unmarshal(request.Admin.Body, &drain) == nil && drain.PollOnly}
		case "ListNodes":
			count := listingCount.Add(1)
			nodes := []*keelsonv1.NodeInfo{{Name: "dead", State: "down", DownSeconds: 60}}
			if !hasStarted.Load() {
				nodes = []*keelsonv1.NodeInfo{{Name: "dead", State: nodeStateUp}, {Name: "removed", State: nodeStateUp}}
			}
			healthy := &keelsonv1.NodeInfo{Name: "healthy", State: nodeStateUp, Incarnation: strings.Repeat("1", int(count))}
			response = &keelsonv1.ListNodesResponse{Nodes: append(nodes, healthy)}
		}
		body, err := proto.Marshal(response)
		if err != nil || callCount.Add(1) > maxCallCount {
			return &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT, Message: "the upgrade has exceeded maxCallCount"}
		}
		return &wire.Response{Body: body}
	})
	exitCode, stdout, stderr := runCommand(t, "node", "upgrade", "--yes", "--restart-command", `test "$NODE_NAME" = healthy`,
		"--endpoints", strings.Join(cluster.ListEndpoints(), ","), "--timeout", "5m")
	if exitCode != 0 || !strings.Contains(stdout, "Restarted 1 nodes") || strings.Count(stderr, "Skipped") != 2 {
		t.Fatalf("exit code %d, stdout %q, stderr %q; expected one restarted and two skipped nodes", exitCode, stdout, stderr)
	}
}

func TestUpgradeDrainsNextBatchAfterPrimariesReturn(t *testing.T) {
	// pendingCount is the number of further plans in which "a" awaits its primaries.
	var listingCount, pendingCount atomic.Int64
	cluster := fakecluster.Start(t, func(_ int, request *wire.Request) *wire.Response {
		var response proto.Message = &keelsonv1.UndrainNodeResponse{}
		switch request.Admin.GetMethod() {
		case "PlanUpgrade":
			batches := []*keelsonv1.UpgradeBatch{{Nodes: []string{"a"}}, {Nodes: []string{"b"}}}
			if pendingCount.Add(-1) > 0 {
				batches[1].UnsettledNodes = []string{"b"}
			}
			response = &keelsonv1.PlanUpgradeResponse{Batches: batches}
		case "UndrainNode":
			pendingCount.Store(4)
		case "DrainNode":
			if pendingCount.Load() > 0 {
				return &wire.Response{Code: wire.Code_CODE_INVALID_ARGUMENT, Message: "a node still awaits its primaries"}
			}
			response = &keelsonv1.DrainNodeResponse{Complete: true}
		case "ListNodes":
			incarnation := strings.Repeat("1", int(listingCount.Add(1)))
			response = &keelsonv1.ListNodesResponse{Nodes: []*keelsonv1.NodeInfo{
				{Name: "a", State: nodeStateUp, Incarnation: incarnation},
				{Name: "b", State: nodeStateUp, Incarnation: incarnation},
			}}
		}
		body, err := proto.Marshal(response)
		if err != nil {
			t.Error(err)
		}
		return &wire.Response{Body: body}
	})
	exitCode, stdout, stderr := runCommand(t, "node", "upgrade", "--yes", "--restart-command", "true",
		"--endpoints", strings.Join(cluster.ListEndpoints(), ","), "--timeout", "5m")
	if exitCode != 0 || !strings.Contains(stdout, "Restarted 2 nodes") {
		t.Fatalf("exit code %d, stdout %q, stderr %q; expected two restarted nodes", exitCode, stdout, stderr)
	}
}

func TestBatchOmitsUnsettledNodesBetweenTimeouts(t *testing.T) {
	for waitDuration, expected := range map[time.Duration]string{0: "", fullBatchTimeout: "a", primaryReturnTimeout: "ab"} {
		batch := &keelsonv1.UpgradeBatch{Nodes: []string{"a", "b"}, UnsettledNodes: []string{"b"}}
		testutil.RequireValue(t, "the nodes after "+waitDuration.String(), strings.Join(selectSettledNodes(batch, waitDuration), ""), expected)
	}
}
