package workerhub

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/outbox"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	invocationTimeout = outbox.TransferTimeout * 4 / 5
	// outageRetention is the time without a transfer after which an unavailable partition is forgotten.
	outageRetention = 3 * outbox.MaxBackoff
)

var errReceiverUnavailable = errors.New("the receiver's partition has not answered the previous transfer")

// outageSet holds the partitions that have not answered since a transfer timed out. It is goroutine-safe, and its zero
// value is empty.
type outageSet struct {
	mutex sync.Mutex
	// useTimes has the time of each partition's latest transfer.
	useTimes map[id.Partition]time.Time
}

// renewOutage reports whether the set has partition.
func (s *outageSet) renewOutage(partition id.Partition) (isUnavailable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isUnavailable = s.useTimes[partition]; isUnavailable {
		s.useTimes[partition] = time.Now()
	}
	return isUnavailable
}

func (s *outageSet) addOutage(partition id.Partition) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, found := s.useTimes[partition]
	if s.useTimes == nil {
		s.useTimes = map[id.Partition]time.Time{}
	}
	s.useTimes[partition] = time.Now()
	return !found
}

// tryEndOutage removes partition if it has answered, or no transfer has named it for outageRetention.
func (s *outageSet) tryEndOutage(partition id.Partition, hasAnswered bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !hasAnswered && time.Since(s.useTimes[partition]) < outageRetention {
		return false
	}
	delete(s.useTimes, partition)
	return true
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
	if h.outages.renewOutage(partition) && isFirstAttempt {
		return nil, errReceiverUnavailable
	}
	body, hasTimedOut, err := h.invokeReceiver(table.Name, request.Id, workflowcore.MethodTransfer, request)
	if hasTimedOut && h.outages.addOutage(partition) {
		go h.probePartition(partition, table.Name, &keelsonv1.DescribeRequest{Type: request.Type, Id: request.Id})
	}
	if err != nil {
		return nil, err
	}
	response := &wire.TransferResponse{}
	return response, response.UnmarshalVT(body)
}

// probePartition ends an outage. A retry could not, because it may wait behind those for other partitions.
func (h *Hub) probePartition(partition id.Partition, table string, probe *keelsonv1.DescribeRequest) {
	for hasEnded := false; !hasEnded; {
		_, hasTimedOut, _ := h.invokeReceiver(table, probe.Id, workflowcore.MethodDescribe, probe)
		hasEnded = h.outages.tryEndOutage(partition, !hasTimedOut)
	}
}

func (h *Hub) invokeReceiver(
	table, workflowID, method string, request interface{ MarshalVT() ([]byte, error) },
) (response []byte, hasTimedOut bool, err error) {
	body, err := request.MarshalVT()
	if err != nil {
		return nil, false, err
	}
	deadline := time.Now().Add(invocationTimeout)
	ctx, cancel := context.WithDeadline(h.lifetime, deadline)
	defer cancel()
	response, err = h.config.Invoke(ctx, table, workflowID, method, body)
	// The client can give up shortly before the deadline.
	return response, err != nil && time.Until(deadline) < invocationTimeout/4, err
}
