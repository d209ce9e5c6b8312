package sim

import (
	"time"

	"github.com/zeebo/xxh3"
)

// maxMessageDelay is the longest time for which an unreliable network holds a message.
const maxMessageDelay = 3 * time.Second

// redialInterval is the least time between two refusals on a link, like the backoff of the transport.
const redialInterval = 20 * time.Millisecond

// link is one direction between two machines.
type link struct {
	// cutCount is the number of partitions that block the link.
	cutCount int
	// lastArrival keeps the link's ordinary messages in order.
	lastArrival time.Duration
	nextDial    time.Duration
	// inputTime is that of the latest delivery to a process, or 0.
	inputTime time.Duration
}

type network struct {
	world *world
	links [maxMachineCount][maxMachineCount]link
	// isUnreliable enables the loss, delay and duplication of single messages.
	isUnreliable bool
	// epoch rises when all partitions are healed, which cancels their scheduled ends.
	epoch int
	// filter, if it is set, drops the messages for which it returns false. Scripted tests use it.
	filter func(from, to *machine, message any) bool
	// rewrite, if not nil, may change each message of a script before it is sent.
	rewrite func(message any)
}

// wireMessage is a generated protobuf message.
type wireMessage[T any] interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// deliveryMode selects what the network may do to a message besides losing it.
type deliveryMode int

const (
	// deliverUnreliably allows delay, reordering and duplication.
	deliverUnreliably deliveryMode = iota
	// deliverAtMostOnce allows delay and reordering, like requests on different connections.
	deliverAtMostOnce
	// deliverInOrder allows neither, like one connection.
	deliverInOrder
)

func (n *network) isLinkUp(from, to *machine) bool {
	return n.links[from.index][to.index].cutCount == 0
}

// sendMessage serializes message and later passes a copy to receive, as an event of the process that to has then. It
// returns false if the message is lost already.
func sendMessage[T any, M wireMessage[T]](from, to *machine, mode deliveryMode, message M, receive func(M)) bool {
	w := from.world
	network := &from.world.network
	if network.rewrite != nil {
		network.rewrite(message)
	}
	data, err := message.MarshalVT()
	if err != nil {
		w.reportViolation("%s cannot serialize %T: %v", from.name, message, err)
	}
	w.digest = (w.digest^xxh3.Hash(data))*0x9e3779b97f4a7c15 + uint64(w.now)
	isLost := !w.network.isLinkUp(from, to) || network.isUnreliable && mode != deliverInOrder && w.drawChance(w.lossRate) ||
		network.filter != nil && !network.filter(from, to, message)
	if w.trace != nil {
		w.traceMessage(from, to, message, isLost)
	}
	if isLost {
		return false
	}
	deliver := func() {
		if to.process == nil {
			if path := &network.links[from.index][to.index]; !to.isSilent && w.now >= path.nextDial {
				path.nextDial = w.now + redialInterval
				w.network.sendDisconnect(to, from)
			}
			return
		}
		received := M(new(T))
		if err := received.UnmarshalVT(data); err != nil {
			w.reportViolation("%s cannot parse %T: %v", to.name, message, err)
		}
		to.process.runAction(func() {
			network.links[from.index][to.index].inputTime = w.now
			receive(received)
		})
	}
	if network.isUnreliable && mode != deliverInOrder && w.drawChance(w.delayRate) {
		w.counters["fault: message delayed"]++
		w.runAfter(w.drawTailDelay(maxMessageDelay), deliver)
	} else {
		path := &network.links[from.index][to.index]
		path.lastArrival = max(path.lastArrival, w.now+w.networkDelay/2+w.drawDelay(w.networkDelay/2))
		w.addEvent(path.lastArrival, nil, deliver)
	}
	if network.isUnreliable && mode == deliverUnreliably && w.drawChance(w.duplicationRate) {
		w.counters["fault: message duplicated"]++
		w.runAfter(w.drawTailDelay(maxMessageDelay), deliver)
	}
	return true
}

// sendDisconnect tells to that its connection with from was reset or refused.
func (n *network) sendDisconnect(from, to *machine) {
	if to.process != nil && n.isLinkUp(from, to) {
		to.process.runAfter(n.world.drawDelay(n.world.networkDelay), func() { to.program.handleDisconnect(from) })
	}
}

// cutLinks blocks the links that isCut selects, for duration.
func (n *network) cutLinks(duration time.Duration, isCut func(from, to *machine) bool) {
	w := n.world
	var cut []*link
	for _, from := range w.machines {
		for _, to := range w.machines {
			if from != to && isCut(from, to) {
				cut = append(cut, &n.links[from.index][to.index])
				cut[len(cut)-1].cutCount++
			}
		}
	}
	epoch := n.epoch
	w.runAfter(duration, func() {
		if epoch != n.epoch {
			return
		}
		w.writeTrace("%d links heal", len(cut))
		for _, healed := range cut {
			healed.cutCount--
		}
	})
}

// healNetwork ends all partitions and the faults of single messages.
func (n *network) healNetwork() {
	n.epoch++
	n.isUnreliable = false
	for from := range n.world.machines {
		for to := range n.world.machines {
			n.links[from][to].cutCount = 0
		}
	}
}
