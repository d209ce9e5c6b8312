// Package dragonboat runs a key-value server on the multi-Raft library dragonboat, with one shard for each partition
// and its state in Pebble. A write is acknowledged after a majority has synced it, and reads use ReadIndex. Unlike
// Keelson, it neither deduplicates writes nor truncates its log, which both favour it.
package dragonboat

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/client"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/logger"
	"github.com/lni/dragonboat/v4/statemachine"
	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const (
	// The tick and the election timeout of 10 ticks equal etcd's defaults.
	tickMilliseconds = 100
	electionTicks    = 10
	requestTimeout   = 2 * time.Second
)

type serverFlags struct {
	peer.ServerFlags
	shardCount, logShardCount, applyShardCount int
	quiesce                                    bool
}

// NewCommand returns the commands "dragonboat serve" and "dragonboat load".
func NewCommand() *cobra.Command {
	var flags serverFlags
	serve := &cobra.Command{
		Use: "serve", Short: "Run one dragonboat node host", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runServer(command.Context(), flags) },
	}
	flags.BindFlags(serve.Flags())
	serve.Flags().IntVar(&flags.shardCount, "shards", 48, "number of Raft groups")
	serve.Flags().IntVar(&flags.logShardCount, "log-shards", 1, "number of log databases, each with one execution worker")
	serve.Flags().IntVar(&flags.applyShardCount, "apply-shards", 2, "number of workers that apply entries")
	serve.Flags().BoolVar(&flags.quiesce, "quiesce", false, "minimize idle cost: small log buffers, and no heartbeats after 20 s without requests")
	command := &cobra.Command{Use: "dragonboat", Short: "Run or load a key-value server on dragonboat"}
	command.AddCommand(serve, loadgen.NewSystemCommand("load", &system{}))
	return command
}

type server struct {
	host     *dragonboat.NodeHost
	sessions []*client.Session
}

func runServer(ctx context.Context, flags serverFlags) error {
	if err := flags.Validate(); err != nil {
		return err
	}
	for _, name := range []string{"raft", "rsm", "transport", "dragonboat", "logdb", "config"} {
		logger.GetLogger(name).SetLevel(logger.ERROR)
	}
	database, err := openDatabase(filepath.Join(flags.DataDirectory, "state"))
	if err != nil {
		return err
	}
	defer database.Close()
	s, err := startShards(flags, database)
	if err != nil {
		return err
	}
	defer s.host.Close()
	if err := s.balanceLeaders(ctx, len(flags.PeerAddresses)); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", flags.ClientAddresses[flags.Index])
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		go s.serveConnection(newConnection(socket))
	}
}

func startShards(flags serverFlags, database *pebble.DB) (*server, error) {
	hostConfig := config.NodeHostConfig{
		NodeHostDir: filepath.Join(flags.DataDirectory, "raft"), RTTMillisecond: tickMilliseconds, RaftAddress: flags.PeerAddresses[flags.Index],
		Expert: config.ExpertConfig{Engine: config.GetDefaultEngineConfig(), LogDB: config.GetDefaultLogDBConfig()},
	}
	if flags.quiesce {
		hostConfig.Expert.LogDB = config.GetTinyMemLogDBConfig()
	}
	hostConfig.Expert.LogDB.Shards = uint64(flags.logShardCount)
	hostConfig.Expert.Engine.ExecShards = uint64(flags.logShardCount)
	hostConfig.Expert.Engine.ApplyShards = uint64(flags.applyShardCount)
	host, err := dragonboat.NewNodeHost(hostConfig)
	if err != nil {
		return nil, err
	}
	members := map[uint64]string{}
	for index, address := range flags.PeerAddresses {
		members[uint64(index+1)] = address
	}
	createStateMachine := func(shardID, _ uint64) statemachine.IOnDiskStateMachine {
		return &stateMachine{database: database, shard: uint32(shardID - 1)}
	}
	s := &server{host: host}
	for shard := range uint64(flags.shardCount) {
		shardConfig := config.Config{
			ShardID: shard + 1, ReplicaID: uint64(flags.Index + 1), ElectionRTT: electionTicks, HeartbeatRTT: 1,
			CheckQuorum: true, Quiesce: flags.quiesce,
		}
		if err := host.StartOnDiskReplica(members, false, createStateMachine, shardConfig); err != nil {
			host.Close()
			return nil, fmt.Errorf("start shard %d: %w", shard, err)
		}
		s.sessions = append(s.sessions, host.GetNoOPSession(shard+1))
	}
	return s, nil
}

// balanceLeaders returns once member i leads the shards whose index modulo memberCount is i.
func (s *server) balanceLeaders(ctx context.Context, memberCount int) error {
	for {
		balanced := true
		for shard, session := range s.sessions {
			expected := uint64(shard%memberCount + 1)
			leader, _, known, err := s.host.GetLeaderID(session.ShardID)
			if err == nil && known && leader != expected {
				_ = s.host.RequestLeaderTransfer(session.ShardID, expected) // It fails while an earlier transfer is pending.
			}
			balanced = balanced && known && leader == expected
		}
		if balanced {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(2 * tickMilliseconds * time.Millisecond):
		}
	}
}

// serveConnection passes each request to an idle goroutine, or to a new one. Goroutines are reused because growing
// a new stack for Pebble's read path costs about as much as the read.
func (s *server) serveConnection(c *connection) {
	defer c.close()
	requests := make(chan frame)
	defer close(requests)
	for {
		request, err := c.readFrame()
		if err != nil {
			return
		}
		select {
		case requests <- request:
		default:
			go func() {
				for open := true; open; request, open = <-requests {
					c.sendFrame(s.handleRequest(request))
				}
			}()
		}
	}
}

func (s *server) handleRequest(request frame) frame {
	response, err := s.executeRequest(request)
	response.id, response.kind = request.id, kindSuccess
	if err != nil {
		response.kind, response.body = kindFailure, []byte(err.Error())
	}
	if leader, _, known, _ := s.host.GetLeaderID(uint64(request.shard) + 1); known {
		response.leader = uint8(leader)
	}
	return response
}

func (s *server) executeRequest(request frame) (frame, error) {
	if int(request.shard) >= len(s.sessions) {
		return frame{}, fmt.Errorf("shard %d is not below the shard count %d", request.shard, len(s.sessions))
	}
	session := s.sessions[request.shard]
	var state *dragonboat.RequestState
	var err error
	if request.kind == kindPut {
		state, err = s.host.Propose(session, request.body, requestTimeout)
	} else {
		state, err = s.host.ReadIndex(session.ShardID, requestTimeout)
	}
	if err != nil {
		return frame{}, err
	}
	defer state.Release()
	result := <-state.AppliedC()
	switch {
	case !result.Completed():
		return frame{}, errors.New("the request was dropped or timed out")
	case request.kind == kindPut:
		return frame{version: result.GetResult().Value}, nil
	}
	item, err := s.host.ReadLocalNode(state, request.body)
	if err != nil {
		return frame{}, err
	}
	return item.(frame), nil
}
