// Package descriptors divides the process's limit on open files, so that no kind of use can exhaust it.
package descriptors

const maxLimit = 1 << 20

// Budget is the number of descriptors for each use that can grow. Together they leave at least 5/16 of the limit to
// peers, the WAL and short-lived files.
type Budget struct {
	RunFiles int
	// ClientConnections and Handshakes are accepted connections of the native protocol.
	ClientConnections, Handshakes int
	HTTPConnections               int
}

// GetBudget divides the limit of this process.
func GetBudget() Budget {
	count := getLimit()
	return Budget{
		RunFiles:          count / 4,
		ClientConnections: min(count/4, 16384), Handshakes: min(count/16, 1024), HTTPConnections: min(count/8, 4096),
	}
}
