package dragonboat

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// startTimeout bounds the wait for a member's listener, which opens after the leaders are balanced.
const startTimeout = 2 * time.Minute

var errDisconnected = errors.New("the connection is closed")

type system struct {
	peer.ClientFlags
	shardCount uint32
}

func (s *system) BindFlags(flags *pflag.FlagSet) {
	s.ClientFlags.BindFlags(flags)
	flags.Uint32Var(&s.shardCount, "shards", 48, "number of Raft groups")
}

// target sends each operation to the leader of its shard, and to the next member after a failed attempt.
type target struct {
	loadgen.UnsupportedTarget
	flags   *peer.ClientFlags
	members []*memberClient
	// leaders holds an index into members for each shard.
	leaders []atomic.Int32
}

func (s *system) OpenTarget(ctx context.Context, _ int) (loadgen.Target, error) {
	if len(s.Endpoints) == 0 || s.shardCount == 0 {
		return nil, fmt.Errorf("%d endpoints and %d shards do not describe a cluster", len(s.Endpoints), s.shardCount)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	t := &target{flags: &s.ClientFlags, leaders: make([]atomic.Int32, s.shardCount)}
	for _, endpoint := range s.Endpoints {
		var socket net.Conn
		if err := s.RetryAttempts(ctx, func(ctx context.Context) (err error) {
			socket, err = (&net.Dialer{}).DialContext(ctx, "tcp", endpoint)
			return err
		}); err != nil {
			return nil, errors.Join(err, t.Close())
		}
		member := &memberClient{connection: newConnection(socket), pending: map[uint64]chan frame{}}
		t.members = append(t.members, member)
		go member.readResponses()
	}
	for shard := range t.leaders {
		t.leaders[shard].Store(int32(shard % len(t.members)))
	}
	return t, nil
}

func (t *target) callLeader(ctx context.Context, partitionKey string, request frame) (response frame, err error) {
	request.shard = uint32(xxh3.HashString(partitionKey) % uint64(len(t.leaders)))
	leader := &t.leaders[request.shard]
	err = t.flags.RetryAttempts(ctx, func(ctx context.Context) (err error) {
		index := leader.Load()
		if response, err = t.members[index].exchangeFrames(ctx, request); err != nil {
			leader.CompareAndSwap(index, (index+1)%int32(len(t.members)))
		} else if reported := int32(response.leader) - 1; reported >= 0 && reported != index {
			leader.Store(reported)
		}
		return err
	})
	return response, err
}

func (t *target) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	key := peer.EncodeKey(request.GetPartitionKey(), request.GetSortKey())
	response, err := t.callLeader(ctx, request.GetPartitionKey(), frame{kind: kindGet, body: key})
	if err != nil || response.version == 0 {
		return &keelsonv1.GetResponse{}, err
	}
	return &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: response.body, Version: response.version}}, nil
}

func (t *target) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	put, err := peer.GetOnlyPut(request)
	if err != nil {
		return nil, err
	}
	command := encodeCommand(peer.EncodeKey(request.GetPartitionKey(), put.GetSortKey()), put.GetValue())
	response, err := t.callLeader(ctx, request.GetPartitionKey(), frame{kind: kindPut, body: command})
	return &keelsonv1.WriteResponse{Version: response.version}, err
}

func (t *target) Close() error {
	for _, member := range t.members {
		member.close()
	}
	return nil
}

// memberClient matches the responses of one member with their requests. It does not reconnect, because no scenario
// restarts a member while a generator runs.
type memberClient struct {
	*connection
	pendingMutex sync.Mutex
	lastID       uint64
	pending      map[uint64]chan frame
}

func (m *memberClient) exchangeFrames(ctx context.Context, request frame) (frame, error) {
	responses := make(chan frame, 1)
	m.pendingMutex.Lock()
	m.lastID++
	request.id = m.lastID
	m.pending[request.id] = responses
	m.pendingMutex.Unlock()
	m.sendFrame(request)
	select {
	case response := <-responses:
		if response.kind == kindFailure {
			return frame{}, errors.New(string(response.body))
		}
		return response, nil
	case <-m.closed:
		m.removePending(request.id)
		return frame{}, errDisconnected
	case <-ctx.Done():
		m.removePending(request.id)
		return frame{}, ctx.Err()
	}
}

func (m *memberClient) removePending(id uint64) chan frame {
	m.pendingMutex.Lock()
	defer m.pendingMutex.Unlock()
	responses := m.pending[id]
	delete(m.pending, id)
	return responses
}

func (m *memberClient) readResponses() {
	defer m.close()
	for {
		response, err := m.readFrame()
		if err != nil {
			return
		}
		if responses := m.removePending(response.id); responses != nil {
			responses <- response
		}
	}
}
