package managerserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/dilworth-freight/keelson/internal/manager/managercore"
	"github.com/dilworth-freight/keelson/internal/rpc/gateway"
)

const queryTimeout = 2 * time.Second

func (s *server) serveHTTP(ctx context.Context, listener net.Listener) error {
	s.registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{s})
	return gateway.Serve(ctx, listener, gateway.Config{
		Security: s.config.Security, Logger: s.config.Logger, Gatherer: s.registry, Registerer: s.registry,
		AllowedHosts: []string{s.config.AdvertiseAddress}, CheckReady: s.checkReady,
	})
}

func (s *server) checkReady() error {
	reason, err := queryMember(s, func(_ time.Duration, member *managercore.Member) error { return checkMember(member) })
	return errors.Join(err, reason)
}

func checkMember(member *managercore.Member) error {
	return cmp.Or(member.GetConsensus().CheckReady(), member.GetConsensus().CheckVoter())
}

// queryMember runs query on the event loop.
func queryMember[T any](s *server, query func(now time.Duration, member *managercore.Member) T) (T, error) {
	results := make(chan T, 1)
	timeout := time.After(queryTimeout)
	queue := s.events
	for {
		select {
		case queue <- func(now time.Duration, member *managercore.Member) { results <- query(now, member) }:
			queue = nil
		case result := <-results:
			return result, nil
		case <-timeout:
			var zero T
			return zero, fmt.Errorf("the member did not answer within %v", queryTimeout)
		}
	}
}
