package activation

import (
	"time"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A primary that is cut off does not learn that its successor has paused the workflows or purged a key. A quorum
// therefore confirms the primary after a delivery's last wait and before its sending.

// confirmationTimeout is the wait for a quorum after which a delivery returns its budget, which other partitions share.
const confirmationTimeout = 500 * time.Millisecond

// confirmDelivery calls sendDelivery once a quorum has confirmed the primary.
func (s *Service) confirmDelivery(source *outbox, effects []*wire.StoredMessage) {
	pending := source.delivery
	pending.since = s.config.Now()
	s.unconfirmedDeliveries.pushEntry(&pending.stateLink, pending)
	s.requestSweep()
	source.primary.Confirm(func(succeeded bool) {
		pending.stateLink.unlinkEntry()
		source.primary.isConfirmationOverdue = false
		// A purge or a discard resets sentCount.
		if succeeded && !source.member.removed && source.sentCount > 0 {
			s.sendDelivery(source, effects)
			return
		}
		s.refundTask(pending)
		source.endDelivery()
		if succeeded {
			s.deliverOutbox(source)
		}
	})
}

// awaitOverdueConfirmation reports whether it has suspended source until the primary is confirmed. That bounds the memory
// of the deliveries that have returned their budgets.
func (s *Service) awaitOverdueConfirmation(source *outbox) bool {
	if !source.primary.isConfirmationOverdue {
		return false
	}
	s.releaseReservation(&source.reservation)
	source.isLoading = true
	source.primary.Confirm(func(succeeded bool) {
		if succeeded {
			source.isLoading, source.primary.isConfirmationOverdue = false, false
			s.deliverOutbox(source)
		}
	})
	return true
}

func (s *Service) sweepUnconfirmedDeliveries(now time.Duration) {
	for pending := range s.unconfirmedDeliveries.iterateValues() {
		if now-pending.since < confirmationTimeout {
			s.requestSweep()
			return
		}
		pending.stateLink.unlinkEntry()
		pending.outbox.primary.isConfirmationOverdue = true
		s.refundTask(pending)
	}
}
