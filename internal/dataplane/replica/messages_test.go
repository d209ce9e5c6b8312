package replica

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// version4Environment records peers' high-water marks at cluster version 4. Any other Environment method panics.
type version4Environment struct {
	Environment
	highWaterMarks map[id.Store]id.Position
}

func (e version4Environment) GetClusterVersion() id.ClusterVersion { return id.ClusterVersion4 }

func (e version4Environment) RaisePeerHighWaterMark(store id.Store, position id.Position) {
	e.highWaterMarks[store] = position
}

func TestMessageOfNewerClusterVersionRaisesHighWaterMark(t *testing.T) {
	const receiverStore, senderStore, expectedPosition = 1, 2, 57344
	environment := version4Environment{highWaterMarks: map[id.Store]id.Position{}}
	host := &Host{environment: environment}
	host.config.StoreID = receiverStore
	host.HandleMessage(partition.Peer{Store: senderStore}, &wire.PeerMessage{
		Type: wire.PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED, ToStore: receiverStore,
		ClusterVersion: uint32(id.ClusterVersion5), DurablePosition: expectedPosition,
	})
	if position := environment.highWaterMarks[senderStore]; position != expectedPosition {
		t.Fatalf("high-water mark of store %d is %d, expected %d", senderStore, position, expectedPosition)
	}
}
