package gateway

import (
	"fmt"
	"sync"

	"connectrpc.com/connect"
)

// wholeShare is the weight of the calls that exhaust one of the gateway's limits.
const wholeShare = 1 << 24

// tableShares keeps the calls of one table, such as those of a hanging handler, from exhausting a limit. A table may take
// 7/8 of what the others leave.
type tableShares struct {
	mutex       sync.Mutex
	weights     map[string]int64
	totalWeight int64
}

func (s *tableShares) acquireShare(table string, weight int64) *connect.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.weights[table]
	if held > 0 && held+weight > (wholeShare-(s.totalWeight-held))/8*7 {
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("the calls in progress of table %.64q have reached its share of the gateway", table))
	}
	if s.weights == nil {
		s.weights = map[string]int64{}
	}
	s.weights[table] += weight
	s.totalWeight += weight
	return nil
}

func (s *tableShares) releaseShare(table string, weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.totalWeight -= weight
	if s.weights[table] -= weight; s.weights[table] == 0 {
		delete(s.weights, table)
	}
}

// weighCall returns the largest part of any limit that the call holds.
func (g *gateway) weighCall(state *callState) int64 {
	weight := max(wholeShare/maxConcurrentCalls, state.chargedBytes*wholeShare/g.BodyMemoryBytes)
	if state.holdsConnection {
		weight = max(weight, wholeShare/int64(g.connections.getMaxActiveCount()))
	}
	return weight
}
