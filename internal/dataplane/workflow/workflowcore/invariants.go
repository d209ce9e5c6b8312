package workflowcore

import (
	"github.com/dilworth-freight/keelson/internal/dataplane/feed"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
)

// ownersPerCheck bounds the mean cost of AssertInvariants. A wrong counter stays wrong, so a later check finds it too.
const ownersPerCheck = 256

// AssertInvariants panics unless every memory counter is the sum over its live owners. It is valid between events. With
// more than ownersPerCheck owners, only some calls check.
func (s *Service) AssertInvariants() {
	if s.skippedCheckCount > 0 {
		s.skippedCheckCount--
		return
	}
	var audit dispatch.Audit
	var feeds []*feed.Feed
	for _, state := range s.primaries {
		state.Instances.AssertInvariants(&audit)
		state.Outboxes.AuditBudgets(&audit)
		feeds = append(feeds, state.Feed)
	}
	s.feeds.AssertInvariants(feeds, &audit)
	s.dispatcher.AssertInvariants(&audit)
	s.skippedCheckCount = audit.OwnerCount / ownersPerCheck
}

// IsIdle is dispatch.Dispatcher.IsIdle.
func (s *Service) IsIdle() bool { return s.dispatcher.IsIdle() }
