package nodeserver

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

// maxHoldDuration bounds the wait of a deferrable frame, apart from one interval of the loop.
const maxHoldDuration = 10 * time.Millisecond

// heldLinks are the links whose deferrable frames wait for a packet that is sent anyway. journal/packets.md has the gain.
type heldLinks struct {
	links     []*transport.Link
	flushTime time.Duration
}

// exchangeLinks takes the deferrable links of a cycle's output, or returns all held links to it when they are due. A loop
// that is not paced holds nothing.
func (h *heldLinks) exchangeLinks(peers *peerOutput, now time.Duration, isPaced bool) {
	source, target := &peers.deferrableLinks, &h.links
	if !isPaced || now-h.flushTime >= maxHoldDuration {
		source, target, h.flushTime = target, source, now
	}
	for _, link := range *source {
		*target = appendUnique(*target, link)
	}
	*source = (*source)[:0]
}
