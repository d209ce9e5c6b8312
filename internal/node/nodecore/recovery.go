package nodecore

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Recover opens the store, replays the WAL into the shards, applies what the store had not flushed, and creates the
// agent. It is called once, before any event. The driver passes an error to HandleStop.
func (n *Node) Recover() error {
	err := n.space.checkSpace()
	if err != nil {
		return err
	}
	n.database, err = n.directory.OpenDatabase()
	if err != nil {
		return err
	}
	for index := range n.config.ShardCount {
		n.shards = append(n.shards, n.newShard(index))
	}
	n.log, err = n.directory.OpenLog(n.replayRecord)
	if err != nil {
		return err
	}
	n.restart.evidence, err = n.directory.JudgeLog()
	if err != nil {
		return err
	}
	n.commit.durable.Store(uint64(n.log.GetDurable()))
	n.commit.setAdmissionEnd(n.log.GetDurable())
	n.checkpoints.position.Store(uint64(n.log.GetFirst()))
	if err := n.recoverReplicas(); err != nil {
		return err
	}
	if err := n.createAgent(); err != nil {
		return err
	}
	n.recoveryTime = n.driver.GetTime()
	n.startMaintenance()
	n.scheduleSpaceCheck()
	return nil
}

func (n *Node) replayRecord(start id.Position, data []byte) error {
	record := &wire.LogRecord{}
	if err := record.UnmarshalVT(data); err != nil {
		return fmt.Errorf("%w: record at position %d: %w", wal.ErrCorrupt, start, err)
	}
	n.clock.replayRecord(record)
	n.FindShard(id.Partition(record.Partition)).Replay(start, record)
	return nil
}

func (n *Node) recoverReplicas() error {
	errs := make([]error, len(n.shards))
	n.driver.RecoverShards(func(s *Shard) { errs[s.index] = s.Recover(n.log.GetEnd()) })
	return errors.Join(errs...)
}
