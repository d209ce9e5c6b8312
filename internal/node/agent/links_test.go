package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestNodeAnswersProbeOfPeer(t *testing.T) {
	h := startActiveHost()
	h.HandleMessage(h.now, &wire.ControlMessage{NodeId: peerID, Probe: true})
	testutil.RequireValue(t, "whether the peer has an answer", slices.ContainsFunc(h.sent[peerID], (*wire.ControlMessage).GetProbeResponse), true)
}

func TestCutOffNodeIsUnreadyOnlyWhileLeaderSaysSo(t *testing.T) {
	h := startActiveHost()
	for _, reason := range []string{"", "cut", "", "cut"} {
		h.receiveFromLeader("m1", generation, 1, &wire.ControlMessage{
			HeartbeatResponse: &wire.HeartbeatResponse{Incarnation: h.incarnation, Admission: wire.Admission_ADMISSION_ADMITTED, CutOffReason: reason},
		})
		testutil.RequireValue(t, "the readiness with the reason "+reason, h.CheckReady() == nil, reason == "")
	}
	h.runFor(leaderTimeout + time.Second)
	testutil.RequireNoError(t, h.CheckReady())
}
