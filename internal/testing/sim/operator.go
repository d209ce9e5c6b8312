package sim

import (
	"slices"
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
	// statusNode has delivered status, so it reaches the manager.
	statusNode *node
	// removalTime is the time of the latest request to remove a manager member, or 0.
	removalTime time.Duration
	// hasSeenCluster is true once a status has named a cluster, or a table has existed. The operator never initializes a second one.
	hasSeenCluster bool
}

var _ = registerFamily(family{name: "admin", faults: []fault{
	{"primary moved", 2, injectAlways(func(w *world) { w.operator.movePrimary() })},
	{"replica count changed", 3, injectAlways(func(w *world) { w.operator.changeReplicaCount() })},
	{"node drained", 4, injectAlways(func(w *world) { w.operator.drainNode() })},
	{"node removed", 1, func(i *injector) bool { return i.world.operator.replaceNode() }},
	{"manager member removed", 1, func(i *injector) bool { return i.world.operator.removeManager() }},
}})

type adminRequest interface{ MarshalVT() ([]byte, error) }

// callAdmin makes one attempt, and passes the body of a successful response to receive if that is not nil.
func (o *operator) callAdmin(method string, request adminRequest, receive func(body []byte)) {
	o.callAdminThrough(chooseValue(o.world.random, o.world.nodes...), method, request, receive)
}

func (o *operator) callAdminThrough(entry *node, method string, request adminRequest, receive func(body []byte)) {
	o.sendAttempt(entry, &wire.Invocation{Method: method, Body: mustMarshal(request)}, receive)
}

// prepareCall reads a horizon, as a client does, and passes receive what each attempt of a new call sends.
func (o *operator) prepareCall(method string, request adminRequest, receive func(*wire.Invocation)) {
	o.callAdmin("GetAdminHorizon", &keelsonv1.GetStatusRequest{}, func(body []byte) {
		session := &wire.Session{Id: o.world.random.Uint64(), Sequence: 1, AdminHorizon: &wire.AdminHorizon{}}
		mustSucceed(session.AdminHorizon.UnmarshalVT(body))
		receive(&wire.Invocation{Method: method, Body: mustMarshal(request), Session: session})
	})
}

func (o *operator) sendAttempt(entry *node, attempt *wire.Invocation, receive func(body []byte)) {
	w, method := o.world, attempt.Method
	if (w.selection.Outages || w.selection.Impairments) &&
		!slices.Contains([]string{"GetStatus", "GetPartitionMap", "InitCluster", "SplitPartition"}, method) {
		w.reportViolation("operator needed: the cluster's state calls for %s, although all disks are intact", method)
	}
	if !entry.isRunning() {
		return
	}
	invocation := &wire.Request{Admin: attempt, TimeoutMs: 3000}
	entry.process.runAction(func() {
		entry.agent.ForwardAdmin(entry.process.getTime(), invocation, func(response *wire.Response) {
			if response.Code != wire.Code_CODE_OK {
				w.writeTrace("%s through %s failed: %v %s", method, entry.name, response.Code, response.Message)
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
	w := o.world
	requestTime := o.world.now
	w.runAfter(statusInterval, o.pollStatus)
	entry := chooseValue(w.random, w.nodes...)
	o.callAdminThrough(entry, "GetStatus", &keelsonv1.GetStatusRequest{}, func(body []byte) {
		o.statusNode = entry
		o.status = &keelsonv1.GetStatusResponse{}
		o.statusTime = requestTime
		mustSucceed(o.status.UnmarshalVT(body))
		w.writeTrace("status: %v", o.status)
		w.hooks.onStatus.notify(o.status)
		if o.removalTime != 0 {
			o.addMissingManagers()
		}
		o.hasSeenCluster = o.hasSeenCluster || o.status.ClusterId != "" || len(w.oracle.partitions) > 0
		if o.status.InitRequired && !o.hasSeenCluster {
			o.callAdmin("InitCluster", &keelsonv1.InitClusterRequest{}, nil)
		}
		if o.status.RebuildRequired {
			o.callAdminThrough(entry, "RebuildManager", &keelsonv1.RebuildManagerRequest{}, nil)
		}
	})
}

func (o *operator) movePrimary() {
	w := o.world
	index := w.chooseLeafIndex()
	state := getState[placementState](w)
	state.pinnedIndexes = append(state.pinnedIndexes, index)
	o.callAdmin("MovePrimary", &keelsonv1.MovePrimaryRequest{
		Partition: index, Node: chooseValue(w.random, w.nodes...).name,
	}, nil)
}

func (o *operator) changeReplicaCount() {
	w := o.world
	o.callAdmin("SetReplicas", &keelsonv1.SetReplicasRequest{ReplicaCount: uint32(min(3+w.random.IntN(3), w.nodeCount))}, nil)
}

func (o *operator) drainNode() {
	w := o.world
	drained := chooseValue(w.random, w.nodes...)
	o.startDrain(drained, w.drawChance(0.2))
	w.runAfter(w.drawDelay(time.Second), func() { o.undrainNode(drained) })
}

func (o *operator) startDrain(drained *node, keepsReplicas bool) {
	o.callAdmin("DrainNode", &keelsonv1.DrainNodeRequest{Node: drained.name, KeepReplicas: keepsReplicas}, nil)
}

func (o *operator) undrainNode(drained *node) {
	o.callAdmin("UndrainNode", &keelsonv1.UndrainNodeRequest{Node: drained.name}, nil)
}

// replaceNode removes a node whose disk has died. The machine later joins with an empty one.
func (o *operator) replaceNode() bool {
	w := o.world
	faultTarget := w.injector.chooseRedundantNode()
	if faultTarget == nil {
		return false
	}
	faultTarget.mayBeRemoved = true
	faultTarget.restartAfter(w.drawDelay(time.Second), false)
	faultTarget.eraseDisk()
	w.runAfter(w.drawDelay(200*time.Millisecond), func() { o.callAdmin("RemoveNode", &keelsonv1.RemoveNodeRequest{Node: faultTarget.name}, nil) })
	return true
}

// removeManager removes a member. The member then erases its disk, and a later status causes it to be added again.
func (o *operator) removeManager() bool {
	w := o.world
	if len(w.managers) == 1 || !w.areManagersIntact() {
		return false
	}
	o.removalTime = w.now
	o.callAdmin("RemoveManager", &keelsonv1.RemoveManagerRequest{Address: chooseValue(w.random, w.managers...).address}, nil)
	return true
}

// isRemovalInFlight reports whether a delayed copy of a request to remove a member can still arrive.
func (o *operator) isRemovalInFlight() bool {
	return o.removalTime != 0 && o.world.now < o.removalTime+maxMessageDelay+maxFaultDuration
}

func (o *operator) addMissingManagers() {
	o.callAdmin("ListManagers", &keelsonv1.ListManagersRequest{}, func(body []byte) {
		var response keelsonv1.ListManagersResponse
		mustSucceed(response.UnmarshalVT(body))
		for _, m := range o.world.managers {
			if !slices.ContainsFunc(response.Managers, func(listed *keelsonv1.ManagerInfo) bool { return listed.Address == m.address }) {
				o.callAdmin("AddManager", &keelsonv1.AddManagerRequest{Address: m.address}, nil)
			}
		}
	})
}
