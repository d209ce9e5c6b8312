package wire

import "cmp"

// GetSenderIncarnation returns the process of the node that sent m, or 0. Release 0.1.0 names it only in heartbeats.
func (m *ControlMessage) GetSenderIncarnation() uint64 {
	return cmp.Or(m.Incarnation, m.Heartbeat.GetIncarnation())
}
