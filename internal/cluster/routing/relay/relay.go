// Package relay distributes routing updates: the manager leader serves one relay per rack, and the relay its rack.
// It is pure.
package relay

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Subscribers holds at most one open routing request per node. A node sends its next request after it has applied the
// answer, so a slow node receives fewer, larger updates. The zero value is empty.
type Subscribers struct{ requests []request }

type request struct {
	node  id.Node
	known tableVersion
}

type tableVersion struct{ generation, version uint64 }

// Add replaces the node's request, which keeps its position in the queue.
func (s *Subscribers) Add(node id.Node, known *wire.RoutingRequest) {
	index := slices.IndexFunc(s.requests, func(open request) bool { return open.node == node })
	if index < 0 {
		index = len(s.requests)
		s.requests = append(s.requests, request{node: node})
	}
	s.requests[index].known = tableVersion{known.Generation, known.Version}
}

// Remove drops the node's request.
func (s *Subscribers) Remove(node id.Node) {
	s.requests = slices.DeleteFunc(s.requests, func(open request) bool { return open.node == node })
}

// HasStale reports whether a request is behind a table version.
func (s *Subscribers) HasStale(generation, version uint64) bool {
	return slices.ContainsFunc(s.requests, func(open request) bool { return open.isBehind(generation, version) })
}

// Serve answers and drops the requests that are behind a table version. It makes each distinct update once, and
// stops when send returns false.
func (s *Subscribers) Serve(generation, version uint64, makeUpdate func(generation, version uint64) *wire.RoutingUpdate,
	send func(id.Node, *wire.RoutingUpdate) (canContinue bool),
) {
	updates := map[tableVersion]*wire.RoutingUpdate{}
	canContinue := true
	s.requests = slices.DeleteFunc(s.requests, func(open request) bool {
		if !canContinue || !open.isBehind(generation, version) {
			return false
		}
		if updates[open.known] == nil {
			updates[open.known] = makeUpdate(open.known.generation, open.known.version)
		}
		canContinue = send(open.node, updates[open.known])
		return true
	})
}

func (r request) isBehind(generation, version uint64) bool {
	return version != 0 && (r.known.generation < generation || r.known.generation == generation && r.known.version < version)
}
