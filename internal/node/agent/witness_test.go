package agent

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func isWitnessRequest(message *wire.ControlMessage) bool { return message.WitnessRequest != nil }

func TestWitnessRequestIsRepeatedUntilLeaderAnswersIt(t *testing.T) {
	h := startActiveHost()
	h.Witness.SendRequest(h.now, []*wire.WitnessMark{{NodeId: selfID}}, h.recordWitnessResponse)
	h.runFor(time.Second)
	testutil.RequireValue(t, "the number of requests to the first leader", h.countSent("m1", isWitnessRequest), 3)
	h.receiveFromLeader("m3", generation, 2, &wire.ControlMessage{})
	testutil.RequireValue(t, "the number of requests to the next leader", h.countSent("m3", isWitnessRequest), 1)

	receiveResponse := func(incarnation, sequence uint64) {
		h.receiveFromLeader("m3", generation, 2, &wire.ControlMessage{Incarnation: incarnation, WitnessResponse: &wire.WitnessResponse{Sequence: sequence}})
	}
	receiveResponse(h.incarnation+2, 1)
	receiveResponse(0, 1)
	testutil.RequireValue(t, "the number of responses for other processes", len(h.witnessResponses), 0)
	receiveResponse(h.incarnation, 1)
	receiveResponse(h.incarnation, 1)
	h.runFor(time.Second)
	testutil.RequireValue(t, "the number of requests after the response", h.countSent("m3", isWitnessRequest), 1)
	h.Witness.SendRequest(h.now, []*wire.WitnessMark{{NodeId: selfID}}, h.recordWitnessResponse)
	receiveResponse(h.incarnation, 1)
	testutil.RequireValue(t, "the number of responses", len(h.witnessResponses), 1)
}
