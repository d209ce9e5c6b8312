package cli

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestFinalizationFailsWithLeaderOfEarlierRelease(t *testing.T) {
	requireRefusedFinalization(t, 0)
}

func TestFinalizationFailsIfLeaderOfEarlierReleaseFollowsStatus(t *testing.T) {
	requireRefusedFinalization(t, 1)
}

func requireRefusedFinalization(t *testing.T, token uint64) {
	t.Helper()
	endpoints := startAdminCluster(t, func(call *wire.Invocation) proto.Message {
		switch call.GetMethod() {
		case "GetStatus":
			return &keelsonv1.GetStatusResponse{ClusterVersion: 5, FinalizationToken: token}
		case "FinalizeUpgrade":
			return &keelsonv1.FinalizeUpgradeResponse{ClusterVersion: 5}
		default:
			return &wire.AdminHorizon{}
		}
	})
	var output bytes.Buffer
	exitCode := Run(t.Context(), []string{"cluster", "finalize-upgrade", "--yes", "--endpoints", endpoints, "--timeout", "5m"}, nil, &output, &output)
	if exitCode == 0 || !strings.Contains(output.String(), "the manager leader has an earlier one") {
		t.Fatalf("the exit code is %d, and the output is %q", exitCode, output.String())
	}
}
