package cli

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestConfirmationOmitsLostRanges(t *testing.T) {
	ranges := slices.Repeat([]string{strings.Repeat("0", 1024)}, 300)
	endpoints := startAdminCluster(t, func(call *wire.Invocation) proto.Message {
		if len(call.GetBody()) > 1024 {
			t.Errorf("the request of %s has %d bytes", call.Method, len(call.Body))
		}
		switch call.GetMethod() {
		case "DiscardLostRanges":
			return &keelsonv1.DiscardLostRangesResponse{Ranges: ranges, RangesDigest: "digest"}
		case "ForceRecover":
			return &keelsonv1.ForceRecoverResponse{LostRanges: ranges, LostRangesDigest: "digest", Started: true}
		}
		return &keelsonv1.GetStatusResponse{}
	})
	for _, command := range []string{"discard-lost", "force-recover"} {
		if exitCode, _, stderr := runCommand(t, "partition", command, "0", "--yes", "--endpoints", endpoints, "--timeout", "5m"); exitCode != 0 {
			t.Errorf("%s has exited with %d: %.200s", command, exitCode, stderr[max(len(stderr)-200, 0):])
		}
	}
}
