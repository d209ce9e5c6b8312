package nodeserver

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/traffic"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/node/backlog"
	"github.com/dilworth-freight/keelson/internal/node/nodecore"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// requestOverheadBytes approximates the memory of a clientRequest apart from its payload.
	requestOverheadBytes = 768
	// maxReusedPayloadBytes is the size of the largest request that is decoded into reused memory.
	maxReusedPayloadBytes = 8 << 10
	// busyBacklogBytes is the size of the unsynced WAL above which the disk counts as busy.
	busyBacklogBytes = 256 << 10
)

// Field numbers of wire.Request.
const (
	sessionField protowire.Number = 3
	getField     protowire.Number = 6
	scanField    protowire.Number = 7
	writeField   protowire.Number = 8
	callField    protowire.Number = 9
)

// clientRequest is a request from its arrival to its response. It is pooled with the messages of a get, a scan, a write or a call,
// which the services do not retain beyond the response.
type clientRequest struct {
	// The first fields share a cache line, because they are the ones that the response needs.
	conn    *transport.Conn
	runner  *shardRunner
	request *wire.Request
	id      uint64
	// respond is the method sendResponse.
	respond     partition.Responder
	arrivalTime time.Duration
	// socketDelay is the time for which the connection had input before arrivalTime.
	socketDelay  time.Duration
	byteCount    int64
	isAuthorized bool
	dispatchState

	payload  []byte
	get      keelsonv1.GetRequest
	envelope wire.Request
	scan     keelsonv1.ScanRequest
	session  wire.Session
	write    reusedWrite
	call     keelsonv1.CallRequest
}

var requestPool sync.Pool

func acquireRequest() *clientRequest {
	r, found := requestPool.Get().(*clientRequest)
	if !found {
		r = &clientRequest{}
		r.respond = r.sendResponse
	}
	return r
}

// releaseToPool leaves the messages to be cleared by the next user, whose processor has to fetch their memory anyway.
func (r *clientRequest) releaseToPool() {
	r.conn = nil
	r.request = nil
	requestPool.Put(r)
}

func (r *clientRequest) decodeFrame(frame transport.Frame) error {
	if frame.Type != wire.FrameType_FRAME_TYPE_REQUEST {
		return fmt.Errorf("%w: frame of type %v, expected a request", transport.ErrProtocol, frame.Type)
	}
	if err := wire.CheckRequestFields(frame.Payload); err != nil {
		return fmt.Errorf("%w: %w", transport.ErrProtocol, err)
	}
	var err error
	switch {
	case len(frame.Payload) > maxReusedPayloadBytes || !r.presetMessages(frame.Payload):
		r.request = &wire.Request{}
		err = r.request.UnmarshalVT(frame.Payload)
	case r.envelope.Call != nil:
		// A workflow keeps the strings of a call.
		r.request = &r.envelope
		err = r.request.UnmarshalVT(frame.Payload)
	default:
		r.request = &r.envelope
		r.payload = append(r.payload[:0], frame.Payload...)
		err = r.decodeEnvelope()
	}
	if err != nil {
		return fmt.Errorf("%w: malformed request of %d bytes: %w", transport.ErrProtocol, len(frame.Payload), err)
	}
	r.id = r.request.Id
	r.byteCount = int64(len(frame.Payload) + requestOverheadBytes)
	return nil
}

func (r *clientRequest) decodeEnvelope() error {
	if r.envelope.Write == nil {
		return r.envelope.UnmarshalVTUnsafe(r.payload)
	}
	return decodeExcept(&r.envelope, r.payload, writeField, r.write.decodeRequest)
}

// presetMessages reports whether the only body of the encoded request is a get, a scan, a write or a call. It sets the fields that
// the decoder then fills instead of allocating.
func (r *clientRequest) presetMessages(encoded []byte) bool {
	r.envelope = wire.Request{}
	for len(encoded) > 0 {
		field, _, length := protowire.ConsumeField(encoded)
		switch {
		case length < 0:
			return false
		case field == sessionField:
			r.envelope.Session = &r.session
			r.session = wire.Session{}
		case field == getField:
			r.envelope.Get = &r.get
			r.get = keelsonv1.GetRequest{}
		case field == scanField:
			r.envelope.Scan = &r.scan
			r.scan = keelsonv1.ScanRequest{}
		case field == writeField:
			r.envelope.Write = &r.write.request
			r.write.resetRequest()
		case field == callField:
			r.call = keelsonv1.CallRequest{}
			r.envelope.Call = &r.call
		case field > getField:
			return false
		}
		encoded = encoded[length:]
	}
	return true
}

// executeOnShard runs under the lock of the request's shard.
func (r *clientRequest) executeOnShard() {
	runner := r.runner
	if r.lacksAuthorization() {
		r.sendResponse(kv.MakeError(wire.Code_CODE_NOT_PRIMARY, "the primary started after the request arrived"))
	} else if r.request.Write != nil && r.wouldMissDeadline() {
		r.sendResponse(kv.MakeError(wire.Code_CODE_OVERLOADED, "the disk cannot sync the write before its deadline"))
	} else if r.isReplicationDelayed() {
		r.sendResponse(kv.MakeError(wire.Code_CODE_OVERLOADED, "the network to the partition's replicas is congested"))
	} else {
		runner.shard.HandleRequest(r.request, r.respond)
	}
}

// isReplicationDelayed is false where the node is not the primary, because its answer then leads the client to it.
func (r *clientRequest) isReplicationDelayed() bool {
	return r.runner.getQuorumDelay(r.request.Partition).Backlog >= backlog.ShedDelay && !r.request.Locate &&
		r.runner.voters[id.Partition(r.request.Partition)] != nil
}

// wouldMissDeadline reports whether a busy disk needs longer than the caller waits, for the running sync and the next.
// The caller would repeat such a write, so it would only take bandwidth from those that can succeed.
func (r *clientRequest) wouldMissDeadline() bool {
	timeout := time.Duration(r.request.TimeoutMs) * time.Millisecond
	return timeout != 0 && timeout < 2*r.runner.node.core.GetSyncDuration() && r.runner.shard.IsBacklogAbove(busyBacklogBytes)
}

// recordLatency leaves out table scans, and workflow calls, whose latency is that of their handlers.
func (r *clientRequest) recordLatency() {
	const responsesPerClockRead = 16
	out := r.runner.output
	if out.responseCount%responsesPerClockRead == 0 {
		out.responseTime = r.runner.node.getMonotonicTime()
	}
	switch {
	case r.request.Get != nil || r.request.Scan != nil:
		r.runner.shard.RecordLatency(nodecore.RequestRead, out.responseTime-r.startTime+r.socketDelay)
	case r.request.Call == nil && r.request.ScanTable == nil:
		r.runner.shard.RecordLatency(nodecore.RequestWrite, out.responseTime-r.startTime+r.socketDelay)
	}
}

// reportDelays follows recordLatency. It sets the fields by which a client limits its calls.
func (r *clientRequest) reportDelays(response *wire.Response) {
	runner := r.runner
	// An old responseTime would count a part of the time in the node as the network's.
	duration := max(runner.output.responseTime, runner.getLockTime()) - r.arrivalTime
	runner.node.backlog.RecordLatency(duration)
	response.NodeDurationUs = uint32(min(max(duration.Microseconds(), 1), math.MaxUint32))
	delay := runner.getQuorumDelay(r.request.Partition)
	response.BacklogMs, response.LossPercent = uint32(delay.MeanBacklog.Milliseconds()), uint32(delay.LossPercent)
	response.WasCongested = delay.WasCongested
}

// sendResponse runs under the lock of the request's shard.
func (r *clientRequest) sendResponse(response *wire.Response) {
	n := r.runner.node
	if response.Code == wire.Code_CODE_NOT_PRIMARY && r.conn.GetWireVersion() < uint32(id.ClusterVersion5) &&
		(response.IsSplit || n.isSplitInRouting(id.Partition(r.request.Partition))) {
		// The request ID was not looked up. With this code, such a client reports the outcome of that ID as unknown.
		response = kv.MakeError(wire.Code_CODE_RESOURCE_EXHAUSTED,
			"the partition has been split, which this client cannot follow; upgrade the client to release 0.5.0 or later")
	}
	if response.Code == wire.Code_CODE_OVERLOADED {
		n.metrics.shedRequests.Inc()
	}
	// A counter would sample only one operation type of a client that alternates between two.
	if rand.N(traffic.SampleInterval) == 0 && response.Code != wire.Code_CODE_NOT_PRIMARY {
		used := r.measureRequest()
		used.addResponse(response)
		n.metrics.recordSample(r.request, n.getMonotonicTime()-r.arrivalTime+r.socketDelay, used.cost)
		n.core.SampleRequest(r.request, response.Code)
	}
	r.recordLatency()
	r.chargeResponse(response)
	response.Id = r.id
	r.reportDelays(response)
	out := r.runner.output
	r.conn.Respond(response)
	out.addFlusher(r.conn)
	out.responseCount++
	r.releaseToPool()
}
