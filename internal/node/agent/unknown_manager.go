package agent

import (
	"slices"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// isFromUnknownManager reports whether message reaches an empty directory from a member that this process has neither
// contacted nor been told of. The node has no generation yet that would fence a manager from before a rebuild.
func (a *Agent) isFromUnknownManager(message *wire.ControlMessage) bool {
	return a.identity.ClusterID == 0 && message.Incarnation != a.incarnation &&
		!slices.Contains(a.ListManagerAddresses(), message.Manager.Address)
}
