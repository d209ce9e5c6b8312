package nodecore

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// doubtCheckInterval applies while a doubt lasts that no replica can record.
const doubtCheckInterval = 200 * time.Millisecond

// RestartEvidence is the local evidence about the WAL. See restart.Evidence.
type RestartEvidence interface {
	GetDoubtLevel() wire.DoubtLevel
	RefusesCleanStop() bool
	RaiseDoubtLevel(level wire.DoubtLevel) error
	AddIncarnation(incarnation uint64) (marked []uint64)
	ClearDoubt() (isFinal bool, err error)
}

// restartState belongs to QueueControl once the agent exists.
type restartState struct {
	evidence RestartEvidence
	// awaitsClusterVersion is true if ClearDoubt must be repeated at a higher version.
	awaitsClusterVersion bool
}

func (h agentHost) RaiseDoubtLevel(level wire.DoubtLevel) {
	h.scheduleControlTask(func() error { return h.restart.evidence.RaiseDoubtLevel(level) })
}

func (h agentHost) SetAdmissionNumber(number uint64) {
	h.scheduleControlTask(func() error {
		h.driver.RunOnShards(AllShards, func(s *Shard) { s.SetAdmissionNumber(number) })
		return nil
	})
}

// admitReplicas precedes the node's first peer message and command.
func (n *Node) admitReplicas(admission *wire.ReplicaAdmission, incarnation uint64) {
	level := n.restart.evidence.GetDoubtLevel()
	if admission.GetCleanStop() != nil && n.restart.evidence.RefusesCleanStop() {
		admission = proto.CloneOf(admission)
		admission.CleanStop = nil
	}
	n.logger.Info("restart judged", "doubt", level.String(), "clean_stop", admission.GetCleanStop() != nil,
		"mark_is_current", admission.GetMarkIsCurrent())
	n.driver.RunOnShards(AllShards, func(s *Shard) {
		s.AdmitReplicas(admission, level, incarnation, n.matchShard(s))
	})
	n.driver.ScheduleTask(QueueControl, 0, n.saveDoubts)
}

func (n *Node) matchShard(s *Shard) func(id.Partition) bool {
	return func(partitionID id.Partition) bool { return n.FindShard(partitionID) == s }
}

func (h agentHost) CompleteAdmission(admission *wire.ReplicaAdmission) {
	h.scheduleControlTask(func() error {
		h.driver.RunOnShards(AllShards, func(s *Shard) { s.CompleteAdmission(admission, h.matchShard(s)) })
		return nil
	})
}

// saveDoubts moves the doubt from the store as a whole to its replicas' state records. The evidence is cleared only when
// those are durable, or a second restart would erase it.
func (n *Node) saveDoubts() error {
	isSaved := true
	n.driver.RunOnShards(AllShards, func(s *Shard) { isSaved = s.SaveDoubts() && isSaved })
	if isSaved {
		n.commit.scheduleWhenDurable(n.log.GetEnd(), QueueControl, n.clearDoubt)
	} else {
		n.driver.ScheduleTask(QueueControl, doubtCheckInterval, n.saveDoubts)
	}
	return nil
}

func (n *Node) clearDoubt() error {
	isFinal, err := n.restart.evidence.ClearDoubt()
	if err == nil {
		n.restart.awaitsClusterVersion = !isFinal
		n.logger.Debug("restart evidence recorded", "is_final", isFinal)
	}
	return err
}

func (h agentHost) StopReplicas() {
	h.scheduleControlTask(func() error {
		var doubted []id.Partition
		h.driver.RunOnShards(AllShards, func(s *Shard) { doubted = append(doubted, s.StopReplicas()...) })
		h.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.HandleReplicasStopped(now, doubted) })
		return nil
	})
}
