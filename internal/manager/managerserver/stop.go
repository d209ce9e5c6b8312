package managerserver

import (
	"context"
	"time"

	"github.com/dilworth-freight/keelson/internal/manager/managercore"
)

const quorumPollInterval = 100 * time.Millisecond

// awaitQuorum waits for at most Config.QuorumWait until the other members are a quorum.
func (s *server) awaitQuorum(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, s.config.QuorumWait)
	defer cancel()
	for pollCount := 0; ctx.Err() == nil; pollCount++ {
		mayStop, err := queryMember(s, func(now time.Duration, member *managercore.Member) bool {
			return member.GetConsensus().PollOtherVoters(now)
		})
		if mayStop || err != nil {
			return
		}
		if pollCount == int(time.Second/quorumPollInterval) {
			s.config.Logger.Warn("the member keeps running until its exit costs no quorum")
		}
		select {
		case <-ctx.Done():
		case <-time.After(quorumPollInterval):
		}
	}
}
