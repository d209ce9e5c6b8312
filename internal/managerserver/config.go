package managerserver

import (
	"log/slog"
)

// Config configures one manager process.
type Config struct {
	// DataDirectory holds the member's Raft log.
	DataDirectory string
	// ListenAddress accepts nodes and other members.
	ListenAddress string
	// AdvertiseAddress identifies the member and must appear in Peers. Empty means ListenAddress.
	AdvertiseAddress string
	// HTTPAddress serves /metrics, /healthz and /readyz. Empty disables them.
	HTTPAddress string
	// Peers lists the advertised addresses of all members, including this one. Empty means a single member.
	Peers []string

	// DefaultPartitionCount and DefaultReplicaCount describe the table "default", which a new cluster creates once
	// InitialNodeCount nodes have registered. A DefaultPartitionCount of 0 creates no table.
	DefaultPartitionCount int
	DefaultReplicaCount   int
	InitialNodeCount      int

	Logger *slog.Logger
}
