// Package managerserver runs a manager member as a process: sockets, disk, timers and the HTTP endpoints.
package managerserver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/base/monotonic"
	"github.com/dilworth-freight/keelson/internal/manager/consensus"
	"github.com/dilworth-freight/keelson/internal/manager/managercore"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/rpc/transport/transportmetrics"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/restart"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxEventCount bounds each event queue. A full queue blocks the connections' readers.
const maxEventCount = 16384

// event runs on the event loop.
type event func(now time.Duration, member *managercore.Member)

type server struct {
	config    Config
	clock     monotonic.Clock
	directory *datadir.Directory
	registry  *prometheus.Registry
	network   *network
	clusterID atomic.Uint64
	// urgentEvents overtake events: they decide elections and probes, which a backlog of responses must not delay.
	urgentEvents, events chan event
	// stopped is closed when no event is handled any longer.
	stopped   chan struct{}
	keepalive keepalive
	// mark belongs to the store at markedPath.
	mark       *restart.Mark
	markedPath string
}

// Run runs the member until ctx is cancelled. A leader transfers its leadership before Run returns.
func Run(ctx context.Context, config Config) error {
	if err := config.completeFields(); err != nil {
		return err
	}
	directory, err := datadir.Open(config.DataDirectory, datadir.RoleManager, config.AdvertiseAddress)
	if err != nil {
		return err
	}
	defer directory.Close()
	s := &server{
		config: config, clock: monotonic.NewClock(0), directory: directory, registry: prometheus.NewRegistry(),
		urgentEvents: make(chan event, maxEventCount), events: make(chan event, maxEventCount), stopped: make(chan struct{}),
	}
	if err := s.adoptEmptyDirectory(); err != nil {
		return err
	}
	return s.servePorts(ctx)
}

func (s *server) servePorts(ctx context.Context) error {
	var listenConfig net.ListenConfig
	listener, err := listenConfig.Listen(ctx, "tcp", s.config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	var httpListener net.Listener
	if s.config.HTTPAddress != "" {
		httpListener, err = listenConfig.Listen(ctx, "tcp", s.config.HTTPAddress)
		if err != nil {
			return err
		}
	}
	if err := transport.VerifyAddress(ctx, listener, s.config.AdvertiseAddress, s.config.Logger); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	transportConfig := transport.Config{
		Hello: func() *wire.Hello {
			return &wire.Hello{Role: wire.Role_ROLE_MANAGER, ClusterId: s.clusterID.Load(), Address: s.config.AdvertiseAddress,
				ClusterVersion: uint32(s.GetClusterVersion())}
		},
		Security: s.config.Security, Logger: s.config.Logger, Metrics: transportmetrics.New(s.registry),
	}
	s.network = newNetwork(s, transportConfig)
	defer s.network.mesh.Close()

	// The sockets outlive ctx, because the transfer of the leadership needs them.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return transport.Serve(running, listener, transportConfig, s.network.serveConnection) })
	if httpListener != nil {
		group.Go(func() error { return s.serveHTTP(running, httpListener) })
	}
	group.Go(func() error {
		defer stop()
		defer close(s.stopped)
		resigning, resign := context.WithCancel(running)
		defer resign()
		defer context.AfterFunc(ctx, func() {
			s.awaitQuorum(resigning)
			resign()
		})()
		return s.runMembers(resigning)
	})
	s.config.Logger.Info("manager member started", "address", s.config.AdvertiseAddress)
	return group.Wait()
}

// runMembers replaces a member whose log is corrupt or old by one with an empty log, which rejoins under a new ID.
func (s *server) runMembers(ctx context.Context) error {
	for ctx.Err() == nil {
		switch err := s.runMember(ctx); {
		case errors.Is(err, consensus.ErrDiskInvalid), errors.Is(err, wal.ErrCorrupt):
			s.config.Logger.Error("quarantining the log and continuing with an empty one", "cause", err)
			if err := s.directory.QuarantineStore(); err != nil && !medium.IsFull(err) {
				return err
			} else if err != nil {
				s.waitForSpace(ctx, err)
			}
		case errors.Is(err, wal.ErrDiskFull), medium.IsFull(err):
			s.waitForSpace(ctx, err)
		default:
			return err
		}
	}
	return nil
}

func (s *server) waitForSpace(ctx context.Context, cause error) {
	s.directory.OpenInodeReserve().Release()
	s.config.Logger.Error("the disk is full", "error", cause)
	select {
	case <-ctx.Done():
	case <-time.After(time.Second):
	}
}

func (s *server) runMember(ctx context.Context) error {
	var recovery consensus.Recovery
	log, err := wal.Open(s.directory.GetWALPath(), wal.Options{SegmentSize: segmentBytes}, recovery.VisitRecord)
	if err != nil {
		return fmt.Errorf("open the manager's log: %w", err)
	}
	disk := startDisk(log, s.directory.OpenInodeReserve(), s.config.Logger)
	defer disk.closeLog()
	evidence, err := s.judgeLog(log)
	if err != nil {
		return err
	}
	member, err := managercore.New(s.getTime(), managercore.Config{
		Address: s.config.AdvertiseAddress, Peers: s.config.Peers, Options: s.config.getOptions(s.clock), Disk: disk, Network: s.network,
		Restart: evidence, ClusterID: s.config.ClusterID, Zone: s.config.Zone,
		Versions: s, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: s.config.Logger,
	}, &recovery, log.GetEnd())
	if err != nil {
		return err
	}
	loop := &eventLoop{server: s, member: member, disk: disk}
	return loop.runEvents(ctx)
}

func (s *server) judgeLog(log *wal.Log) (*restart.Evidence, error) {
	if path := s.directory.GetStorePath(); path != s.markedPath {
		s.mark, s.markedPath = s.config.Restart.OpenMark(path, s.config.Logger), path
	}
	return restart.JudgeLog(log, s.mark,
		restart.Options{AssumesRollback: s.config.Restart.AssumesRollback, GetClusterVersion: s.GetClusterVersion})
}

func (s *server) getTime() time.Duration { return s.clock.GetTime() }

func (s *server) postEvent(queue chan<- event, posted event) {
	select {
	case queue <- posted:
	case <-s.stopped:
	}
}

// deleteQuarantinedLogs is called once the member votes under a leader, and therefore no further use for its earlier logs.
func (s *server) deleteQuarantinedLogs() {
	stores, err := s.directory.ListQuarantinedStores()
	for _, store := range stores {
		err = errors.Join(err, s.directory.DeleteQuarantinedStore(store))
	}
	if err != nil {
		s.config.Logger.Warn("deleting quarantined logs failed", "error", err)
	}
}
