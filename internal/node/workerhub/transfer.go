package workerhub

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// outageRetention exceeds the longest backoff of the retries that renew an outage.
const outageRetention = 3 * outbox.MaxBackoff

var errReceiverUnavailable = errors.New("the receiver's partition has not answered the previous transfer")

// outageSet holds the partitions whose latest transfer has timed out. It is goroutine-safe, and its zero value is empty.
type outageSet struct {
	mutex    sync.Mutex
	endTimes map[id.Partition]time.Time
}

func (s *outageSet) containsPartition(partition id.Partition) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	endTime, found := s.endTimes[partition]
	return found && time.Now().Before(endTime)
}

func (s *outageSet) recordResult(partition id.Partition, hasTimedOut bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !hasTimedOut {
		delete(s.endTimes, partition)
		return
	}
	now := time.Now()
	if s.endTimes == nil {
		s.endTimes = map[id.Partition]time.Time{}
	} else if _, found := s.endTimes[partition]; !found {
		maps.DeleteFunc(s.endTimes, func(_ id.Partition, endTime time.Time) bool { return endTime.Before(now) })
	}
	s.endTimes[partition] = now.Add(outageRetention)
}

func (o *output) SendTransfer(transferID uint64, table *wire.Table, request *wire.TransferRequest, isFirstAttempt bool) {
	go func() {
		response, err := o.hub.runTransfer(table, request, isFirstAttempt)
		if err != nil {
			response = &wire.TransferResponse{Error: err.Error()}
		}
		o.hub.config.PostToShards(1<<dispatch.GetShardIndex(transferID), func(service *workflowcore.Service) {
			service.FinishTransfer(transferID, response)
		})
	}()
}

func (h *Hub) runTransfer(table *wire.Table, request *wire.TransferRequest, isFirstAttempt bool) (*wire.TransferResponse, error) {
	partition := h.config.FindPartition(id.Table(table.Id), request.Id)
	if isFirstAttempt && h.outages.containsPartition(partition) {
		return nil, errReceiverUnavailable
	}
	body, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(outbox.TransferTimeout * 4 / 5)
	ctx, cancel := context.WithDeadline(h.lifetime, deadline)
	defer cancel()
	body, err = h.config.Invoke(ctx, table.Name, request.Id, workflowcore.MethodTransfer, body)
	// The client can give up shortly before the deadline.
	h.outages.recordResult(partition, err != nil && time.Until(deadline) < outbox.TransferTimeout/4)
	if err != nil {
		return nil, err
	}
	response := &wire.TransferResponse{}
	return response, response.UnmarshalVT(body)
}
