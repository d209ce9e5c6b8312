package outbox

import "github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"

// AuditBudgets adds what the outboxes in memory hold to audit.
func (s *Sender) AuditBudgets(audit *dispatch.Audit) {
	for loaded := range s.outboxList.IterateValues() {
		audit.AddReservation(&loaded.reservation)
		if loaded.delivery != nil {
			audit.AddTask(&loaded.delivery.Task)
		}
	}
}
