package replica

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A voter that does not count as caught up blocks splits, and every deletion that needs full redundancy.
func TestIdlePrimaryLearnsEndOfDoubtAfterLostAcknowledgement(t *testing.T) {
	c := newTestCluster(t)
	c.requireOutcome(c.putValue(0, "a", "1"), outcomeSucceeded)
	c.advanceTime(5 * time.Second)
	restarted := c.nodes[1]
	restarted.restartHost()
	restarted.host.AdmitReplicas(nil, wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN, 1, func(id.Partition) bool { return true })
	restarted.onSend = func(message *wire.PeerMessage) {
		restarted.isCutOff = restarted.isCutOff || message.Type == wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED
	}
	c.advanceTime(time.Second)
	if !restarted.isCutOff || restarted.getReplica().restart.doubt != nil {
		t.Fatalf("the acknowledgement is lost: %v, with the doubt %v, expected true and nil", restarted.isCutOff, restarted.getReplica().restart.doubt)
	}
	restarted.onSend, restarted.isCutOff = nil, false
	c.advanceTime(5 * time.Second)
	for _, f := range c.nodes[0].getPrimary().members.followers {
		if !f.isCaughtUp() {
			t.Errorf("replica %d is not caught up, and in doubt: %v", f.Replica, f.isInDoubt)
		}
	}
}
