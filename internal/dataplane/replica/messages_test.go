package replica

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// version1Environment records peers' high-water marks at cluster version 1. Any other Environment method panics.
type version1Environment struct {
	Environment
	highWaterMarks map[id.Store]id.Position
}

func (e version1Environment) GetClusterVersion() id.ClusterVersion { return id.ClusterVersion1 }

func (e version1Environment) RaisePeerHighWaterMark(store id.Store, position id.Position) {
	e.highWaterMarks[store] = position
}

func TestMessageOfNewerClusterVersionRaisesHighWaterMark(t *testing.T) {
	const receiverStore, senderStore, expectedPosition = 1, 2, 57344
	environment := version1Environment{highWaterMarks: map[id.Store]id.Position{}}
	host := &Host{environment: environment}
	host.config.StoreID = receiverStore
	host.HandleMessage(Peer{Store: senderStore}, &wire.PeerMessage{
		Type: wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED, ToStore: receiverStore,
		ClusterVersion: id.ClusterVersion2.EncodeField(), DurablePosition: expectedPosition,
	})
	if position := environment.highWaterMarks[senderStore]; position != expectedPosition {
		t.Fatalf("high-water mark of store %d is %d, expected %d", senderStore, position, expectedPosition)
	}
}
