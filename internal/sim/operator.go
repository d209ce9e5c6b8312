package sim

import (
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const statusInterval = 400 * time.Millisecond

// operator makes admin calls through random nodes. It rebuilds the manager whenever the status asks for that.
type operator struct {
	world *world
	// status is the latest status, or nil. statusTime is the time of its request.
	status     *keelsonv1.GetStatusResponse
	statusTime time.Duration
}

// callAdmin makes one attempt, and passes the body of a successful response to receive if that is not nil.
func (o *operator) callAdmin(method string, request interface{ MarshalVT() ([]byte, error) }, receive func(body []byte)) {
	w := o.world
	entry := choose(w.random, w.nodes...)
	if !entry.isRunning() || entry.clusterID == 0 {
		return
	}
	invocation := &wire.Request{Admin: &wire.Invocation{Method: method, Body: mustMarshal(request)}, TimeoutMs: 3000}
	entry.process.run(func() {
		entry.agent.ForwardAdmin(entry.process.getTime(), invocation, func(response *wire.Response) {
			if response.Code != wire.Code_CODE_OK {
				w.tracef("%s through %s failed: %v %s", method, entry.name, response.Code, response.Message)
				return
			}
			w.counters["admin: "+method]++
			if receive != nil {
				w.runAfter(0, func() { receive(response.Body) })
			}
		})
	})
}

func (o *operator) pollStatus() {
	w, requestTime := o.world, o.world.now
	w.runAfter(statusInterval, o.pollStatus)
	o.callAdmin("GetStatus", &keelsonv1.GetStatusRequest{}, func(body []byte) {
		o.status, o.statusTime = &keelsonv1.GetStatusResponse{}, requestTime
		mustSucceed(o.status.UnmarshalVT(body))
		w.tracef("status: %v", o.status)
		if o.status.RebuildRequired {
			o.callAdmin("RebuildManager", &keelsonv1.RebuildManagerRequest{}, nil)
		}
	})
}

func (o *operator) movePrimary() {
	w := o.world
	o.callAdmin("MovePrimary", &keelsonv1.MovePrimaryRequest{
		Partition: uint32(w.random.IntN(w.partitionCount)), Node: choose(w.random, w.nodes...).name,
	}, nil)
}

func (o *operator) changeReplicaCount() {
	w := o.world
	o.callAdmin("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: uint32(min(3+w.random.IntN(3), w.nodeCount))}, nil)
}

func (o *operator) drainNode() {
	w := o.world
	drained := choose(w.random, w.nodes...)
	o.startDrain(drained, w.drawChance(0.2))
	w.runAfter(w.drawDelay(time.Second), func() { o.undrainNode(drained) })
}

func (o *operator) startDrain(drained *node, keepsReplicas bool) {
	o.callAdmin("DrainNode", &keelsonv1.DrainNodeRequest{Node: drained.name, KeepReplicas: keepsReplicas}, nil)
}

func (o *operator) undrainNode(drained *node) {
	o.callAdmin("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: drained.name}, nil)
}
