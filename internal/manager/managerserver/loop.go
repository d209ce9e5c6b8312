package managerserver

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/managercore"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxBatchDuration bounds the handling of events between two flushes.
	maxBatchDuration = 200 * time.Millisecond
	resignTimeout    = time.Second
	// A reason for not being ready is logged once it has lasted for readinessInterval.
	readinessInterval = time.Second
	keepaliveInterval = 50 * time.Millisecond
	// maxKeepaliveDuration lets the followers replace a leader whose event loop is stuck.
	maxKeepaliveDuration = 5 * time.Second
)

// eventLoop owns one member.
type eventLoop struct {
	*server
	member *managercore.Member
	disk   *disk

	readinessAt              time.Duration
	lastReason, loggedReason string
	cleanup                  sync.WaitGroup
	cleanupStarted           bool
}

func (l *eventLoop) runEvents(ctx context.Context) error {
	defer l.cleanup.Wait()
	watchdog := time.AfterFunc(keepaliveInterval, l.sendKeepalives)
	defer watchdog.Stop()
	timer := time.NewTimer(0)
	defer timer.Stop()
	cancelled := ctx.Done()
	var resignDeadline time.Duration
	for {
		var first event
		select {
		case first = <-l.urgentEvents:
		case first = <-l.events:
		case <-timer.C:
		case <-l.disk.synced:
		case err := <-l.disk.failure:
			return fmt.Errorf("write the manager's log: %w", err)
		case <-cancelled:
			cancelled = nil
			resignDeadline = l.getTime() + resignTimeout
			l.member.GetConsensus().Resign(l.getTime())
		}
		l.keepalive.stepStart.Store(int64(l.getTime()))
		watchdog.Reset(keepaliveInterval)
		deadline := l.runStep(first)
		watchdog.Stop()
		l.keepalive.stepStart.Store(0)
		if err := l.member.GetError(); err != nil {
			return err
		}
		if cancelled == nil && (!l.member.GetConsensus().CanTransferLeadership() || l.getTime() >= resignDeadline) {
			return nil
		}
		timer.Reset(deadline - l.getTime())
	}
}

// runStep handles every event that is waiting before it flushes. A flush resends the commands that have no answer, so
// answers left in the queue would make each flush longer than the last.
func (l *eventLoop) runStep(next event) time.Duration {
	start := l.getTime()
	waitingCount := len(l.events)
	for now := start; ; now = l.getTime() {
		if next != nil {
			next(now, l.member)
		}
		next = takeEvent(l.urgentEvents)
		if next == nil && waitingCount > 0 && now-start < maxBatchDuration {
			next = takeEvent(l.events)
			waitingCount--
		}
		if next == nil {
			break
		}
	}
	l.member.HandleSynced(l.getTime(), l.disk.log.GetDurable())
	deadline := l.member.Flush(l.getTime())
	l.network.flushLinks()
	l.startCheckpoint()
	l.clusterID.Store(l.member.GetConsensus().GetGroup().GetClusterId())
	l.keepalive.refreshContent(start, l.member)
	if start >= l.readinessAt {
		l.readinessAt = start + readinessInterval
		l.checkReadiness()
		l.member.GetConsensus().SetWarnings(l.config.Security.ListWarnings())
		l.member.GetConsensus().SetCertificate(l.config.Security.DescribeCertificate())
		if state := l.member.GetState(); state != nil && state.StoreList != nil {
			l.config.Security.SetRefusedKeys(state.StoreList.Published.GetRefusedKeyHashes())
		}
	}
	return deadline
}

// startCheckpoint encodes a due checkpoint beside the event loop. A later member ignores the result.
func (l *eventLoop) startCheckpoint() {
	checkpoint := l.member.GetConsensus().StartCheckpoint()
	if checkpoint == nil {
		return
	}
	go func() {
		checkpoint.Encode()
		l.postEvent(l.events, func(now time.Duration, member *managercore.Member) {
			member.GetConsensus().FinishCheckpoint(now, checkpoint)
		})
	}()
}

func takeEvent(queue <-chan event) event {
	select {
	case next := <-queue:
		return next
	default:
		return nil
	}
}

func (l *eventLoop) checkReadiness() {
	reason := ""
	if err := checkMember(l.member); err != nil {
		reason = err.Error()
	} else if l.member.GetState() != nil && !l.cleanupStarted {
		l.cleanupStarted = true
		l.cleanup.Go(l.deleteQuarantinedLogs)
	}
	if reason == l.lastReason && reason != l.loggedReason {
		l.loggedReason = reason
		if reason != "" {
			l.config.Logger.Warn("the member is not ready", "reason", reason)
		}
	}
	l.lastReason = reason
}

// keepalive keeps the leadership during a long step of the event loop.
type keepalive struct {
	// stepStart is 0 between steps.
	stepStart atomic.Int64
	// content is nil unless the member leads.
	content   atomic.Pointer[keepaliveContent]
	refreshAt time.Duration
}

type keepaliveContent struct {
	message   *wire.ConsensusMessage
	addresses []string
}

func (k *keepalive) refreshContent(now time.Duration, member *managercore.Member) {
	if !member.IsLeader() {
		k.content.Store(nil)
	} else if k.content.Load() == nil || now >= k.refreshAt {
		message, addresses := member.GetConsensus().GetKeepalive()
		k.content.Store(&keepaliveContent{message, addresses})
		k.refreshAt = now + keepaliveInterval
	}
}

func (s *server) sendKeepalives() {
	start := s.keepalive.stepStart.Load()
	content := s.keepalive.content.Load()
	for start != 0 && content != nil && s.keepalive.stepStart.Load() == start && s.getTime()-time.Duration(start) < maxKeepaliveDuration {
		for _, address := range content.addresses {
			s.network.SendConsensus(address, content.message)
		}
		time.Sleep(keepaliveInterval)
	}
}
