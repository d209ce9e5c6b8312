package agent

import (
	"slices"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// The interval between two messages with STALLED responses doubles from minStallInterval to maxStallInterval. With
	// the delay until the next Tick, the latter stays within the slack between a primary's repetitions and the validity
	// of a response.
	minStallInterval = 10 * time.Millisecond
	maxStallInterval = 320 * time.Millisecond
	// stallResetDelay without such a message resets the interval.
	stallResetDelay       = time.Second
	maxStallResponseCount = 4096
)

// stallBatch collects STALLED responses. Under overload every primary of the cluster repeats one twice a second, and a
// message for each would exceed what the manager's machine can receive.
type stallBatch struct {
	replicaResponses   []*wire.ReplicaResponse
	sendTime, interval time.Duration
}

// SendResponses sends responses to the leader and does not retain them. inventoryID is that of the ReplicaCommands that they answer
// in full, or 0.
func (a *Agent) SendResponses(now time.Duration, replicaResponses []*wire.ReplicaResponse, inventoryID uint64) {
	a.now = now
	if slices.ContainsFunc(replicaResponses, isStallResponse) {
		replicaResponses = a.stalls.deferResponses(replicaResponses)
		a.flushStallResponses()
		if len(replicaResponses) == 0 {
			return
		}
	}
	a.sendResponseMessage(replicaResponses, inventoryID)
}

// SendSuffixResponse answers a wire.SuffixRequest and takes ownership of response.
func (a *Agent) SendSuffixResponse(now time.Duration, response *wire.SuffixResponse) {
	a.now = now
	a.sendToLeader(&wire.ControlMessage{ReplicaResponses: &wire.ReplicaResponses{
		NodeId: uint64(a.node), StoreId: uint64(a.identity.Store), SuffixResponse: response,
	}})
}

func isStallResponse(response *wire.ReplicaResponse) bool {
	return response.Type == wire.ResponseType_RESPONSE_TYPE_STALLED
}

// deferResponses copies the STALLED responses into the batch, and returns the others.
func (b *stallBatch) deferResponses(replicaResponses []*wire.ReplicaResponse) (others []*wire.ReplicaResponse) {
	for _, response := range replicaResponses {
		if !isStallResponse(response) {
			others = append(others, response)
		} else if len(b.replicaResponses) < maxStallResponseCount {
			b.replicaResponses = append(b.replicaResponses, &wire.ReplicaResponse{
				Type: response.Type, Partition: response.Partition, Number: response.Number, ReplicaId: response.ReplicaId, Promised: response.Promised,
			})
		}
	}
	return others
}

// takeResponses empties the batch and starts the next interval.
func (b *stallBatch) takeResponses(now time.Duration) []*wire.ReplicaResponse {
	replicaResponses := b.replicaResponses
	interval := minStallInterval
	if now < b.sendTime+stallResetDelay {
		interval = min(max(2*b.interval, minStallInterval), maxStallInterval)
	}
	*b = stallBatch{sendTime: now, interval: interval}
	return replicaResponses
}

func (a *Agent) flushStallResponses() {
	if len(a.stalls.replicaResponses) > 0 && a.now >= a.stalls.sendTime+a.stalls.interval {
		a.sendResponseMessage(a.stalls.takeResponses(a.now), 0)
	}
}

func (a *Agent) sendResponseMessage(replicaResponses []*wire.ReplicaResponse, inventoryID uint64) {
	var quarantinedStores []*wire.QuarantinedStore
	if inventoryID != 0 {
		quarantinedStores = a.quarantinedStores
	}
	a.sendToLeader(&wire.ControlMessage{ReplicaResponses: &wire.ReplicaResponses{
		QuarantinedStores: quarantinedStores,
		NodeId:            uint64(a.node), StoreId: uint64(a.identity.Store), ReplicaResponses: replicaResponses, InventoryId: inventoryID,
		DurablePosition: uint64(a.host.GetHealth().DurablePosition), MembershipReport: a.makeMembershipReport(inventoryID),
	}})
}
