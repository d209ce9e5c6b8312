package sim

import (
	"slices"
	"testing"
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// runCopyScript gives a partition so many chunks that a copy reads ahead.
func runCopyScript(t *testing.T, steps func(s *script)) {
	runScriptWith(t, 4, func(p *parameters) { p.chunkBytes, p.networkDelay = 32, 2*time.Millisecond }, func(s *script) {
		s.runWorkloadFor(time.Second)
		steps(s)
	})
}

func TestCopyReadsAhead(t *testing.T) {
	runCopyScript(t, func(s *script) {
		// The 5th chunk is lost, so only an announcement can cause a request for its successor before the timeout.
		var chunkCount int
		var lostEndKey []byte
		var lossTime time.Duration
		hasReadAhead := false
		s.dropMessages(func(_, _ *machine, message any) bool {
			switch peer, _ := message.(*wire.PeerMessage); peer.GetType() {
			case wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK:
				if chunkCount++; chunkCount == 5 {
					lostEndKey, lossTime = slices.Clone(peer.Chunk.EndKey), s.now
					return true
				}
			case wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_REQUEST:
				hasReadAhead = hasReadAhead || slices.Equal(peer.Chunk.StartKey, lostEndKey) && s.now < lossTime+time.Second
			default:
			}
			return false
		})
		s.replaceVoter(s.secondaries[0])
		if !hasReadAhead {
			s.reportViolation("none of the %d chunks was requested before its predecessor had arrived", chunkCount)
		}
	})
}

func TestStaleAnnouncementLeavesNoGapInCopy(t *testing.T) {
	runCopyScript(t, func(s *script) {
		// Each announcement describes a longer chunk, as one for the same request ID of an earlier process can.
		s.network.rewrite = func(message any) {
			if peer, _ := message.(*wire.PeerMessage); peer.GetType() == wire.PeerMessageType_PEER_MESSAGE_TYPE_CHUNK_ANNOUNCED {
				const hashEnd = 16
				peer.Chunk.EndKey = append(slices.Clone(peer.Chunk.EndKey[:hashEnd]), 0xff)
			}
		}
		s.replaceVoter(s.secondaries[0])
	})
}
