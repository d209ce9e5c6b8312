package wire

import "testing"

// These types are prototypes of a type for each PeerMessageType. journal/typed-peer-messages.md has the results.
type (
	peerHeader struct {
		partition, number, fromReplica, toReplica, toStore uint64
		clusterVersion                                     uint32
	}
	appendMessage struct {
		peerHeader
		index, indexNumber, commitIndex, stableIndex, retainIndex, durablePosition, hintIndex, doubtToken uint64

		entries []*Entry
		lineage *Lineage
		isProbe bool
	}
	acceptedMessage struct {
		peerHeader
		index, durablePosition, doubtToken uint64
		isCopying, isDiskFull, isDamaged   bool
	}
	confirmMessage struct {
		peerHeader
		round uint64
	}
)

func makePeerHeader(m *PeerMessage) peerHeader {
	return peerHeader{m.Partition, m.Number, m.FromReplica, m.ToReplica, m.ToStore, m.ClusterVersion}
}

func makeAppendMessage(m *PeerMessage) appendMessage {
	return appendMessage{
		makePeerHeader(m), m.Index, m.IndexNumber, m.CommitIndex, m.StableIndex, m.RetainIndex, m.DurablePosition, m.HintIndex,
		m.DoubtToken, m.Entries, m.Lineage, m.Probe,
	}
}

func makeAcceptedMessage(m *PeerMessage) acceptedMessage {
	return acceptedMessage{makePeerHeader(m), m.Index, m.DurablePosition, m.DoubtToken, m.Copying, m.DiskFull, m.Damaged}
}

// retainedMessage stands for a shard's queue, which makes a message escape to the heap.
var retainedMessage any

//go:noinline
func handleMessage[T any](*T) {}

func deliverFlat(m *PeerMessage) { handleMessage(m) }

func deliverTypedOnStack(m *PeerMessage) {
	switch m.Type {
	case PeerMessageType_PEER_MESSAGE_TYPE_APPEND:
		typed := makeAppendMessage(m)
		handleMessage(&typed)
	case PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED:
		typed := makeAcceptedMessage(m)
		handleMessage(&typed)
	default:
		handleMessage(&confirmMessage{makePeerHeader(m), m.Round})
	}
}

func deliverTypedInInterface(m *PeerMessage) {
	switch m.Type {
	case PeerMessageType_PEER_MESSAGE_TYPE_APPEND:
		retainedMessage = makeAppendMessage(m)
	case PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED:
		retainedMessage = makeAcceptedMessage(m)
	default:
		retainedMessage = confirmMessage{makePeerHeader(m), m.Round}
	}
	handleMessage(&retainedMessage)
}

// BenchmarkPeerMessageDecoding decodes the messages of the read and write paths into a reused PeerMessage, as a node
// does, and delivers them in three ways.
func BenchmarkPeerMessageDecoding(b *testing.B) {
	const number, index = 1<<32 | 7, 5_000_000
	messages := []*PeerMessage{
		{
			Type: PeerMessageType_PEER_MESSAGE_TYPE_APPEND, Index: index, IndexNumber: number, CommitIndex: index, StableIndex: index,
			RetainIndex: index, DurablePosition: 1 << 36,
			Entries: []*Entry{{Number: number, Index: index + 1, Time: 1 << 40, Payload: make([]byte, 200)}},
		},
		{Type: PeerMessageType_PEER_MESSAGE_TYPE_APPEND_ACCEPTED, Index: index, DurablePosition: 1 << 36},
		{Type: PeerMessageType_PEER_MESSAGE_TYPE_CONFIRM, Round: index},
	}
	deliveries := []struct {
		name    string
		deliver func(*PeerMessage)
	}{{"flat", deliverFlat}, {"stack", deliverTypedOnStack}, {"interface", deliverTypedInInterface}}
	for _, sent := range messages {
		sent.Partition, sent.Number, sent.FromReplica, sent.ToReplica, sent.ToStore = 1<<32|9, number, 1, 2, 1<<60
		data, err := sent.MarshalVT()
		if err != nil {
			b.Fatal(err)
		}
		for _, delivery := range deliveries {
			b.Run(sent.Type.String()[len("PEER_MESSAGE_TYPE_"):]+"/"+delivery.name, func(b *testing.B) {
				b.ReportAllocs()
				received := &PeerMessage{}
				for b.Loop() {
					if err := received.UnmarshalVT(data); err != nil {
						b.Fatal(err)
					}
					delivery.deliver(received)
					clear(received.Entries)
					*received = PeerMessage{Entries: received.Entries[:0]}
				}
			})
		}
	}
}
