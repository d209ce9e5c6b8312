package etcd

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

type system struct {
	peer.ClientFlags
}

// target sends puts to the leader, which saves the forwarding hop. Gets go to one member for each client instance,
// which spreads their cost; client 0 reads from the leader. After a failed attempt, both move to the next member.
type target struct {
	loadgen.UnsupportedTarget
	flags                   *peer.ClientFlags
	connections             []*grpc.ClientConn
	readMember, writeMember atomic.Int64
}

func (s *system) OpenTarget(ctx context.Context, index int) (loadgen.Target, error) {
	leader, err := FindLeader(ctx, s.Endpoints)
	if err != nil {
		return nil, err
	}
	t := &target{flags: &s.ClientFlags}
	t.readMember.Store(int64(leader + index))
	t.writeMember.Store(int64(leader))
	for _, endpoint := range s.Endpoints {
		connection, err := dialMember(endpoint)
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.connections = append(t.connections, connection)
	}
	return t, nil
}

func dialMember(endpoint string) (*grpc.ClientConn, error) {
	const windowSize = 16 << 20
	return grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(windowSize), grpc.WithStaticConnWindowSize(windowSize))
}

// FindLeader waits until a member reports that it is the leader, and returns its index in endpoints.
func FindLeader(ctx context.Context, endpoints []string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	index := -1
	if len(endpoints) == 0 {
		return 0, errors.New("--endpoints is empty")
	}
	err := (&peer.ClientFlags{AttemptTimeout: 500 * time.Millisecond}).RetryAttempts(ctx, func(ctx context.Context) error {
		index = (index + 1) % len(endpoints)
		connection, err := dialMember(endpoints[index])
		if err != nil {
			return err
		}
		defer connection.Close()
		status, err := etcdserverpb.NewMaintenanceClient(connection).Status(ctx, &etcdserverpb.StatusRequest{})
		if err == nil && status.GetLeader() != status.GetHeader().GetMemberId() {
			return fmt.Errorf("%s is not the leader", endpoints[index])
		}
		return err
	})
	return index, err
}

func (t *target) callMember(ctx context.Context, member *atomic.Int64, call func(context.Context, etcdserverpb.KVClient) error) error {
	return t.flags.RetryAttempts(ctx, func(ctx context.Context) error {
		index := member.Load()
		err := call(ctx, etcdserverpb.NewKVClient(t.connections[int(index)%len(t.connections)]))
		if err != nil {
			member.CompareAndSwap(index, index+1)
		}
		return err
	})
}

func (t *target) Get(ctx context.Context, request *keelsonv1.GetRequest) (*keelsonv1.GetResponse, error) {
	result := &keelsonv1.GetResponse{}
	return result, t.callMember(ctx, &t.readMember, func(ctx context.Context, client etcdserverpb.KVClient) error {
		response, err := client.Range(ctx, &etcdserverpb.RangeRequest{Key: peer.EncodeKey(request.GetPartitionKey(), request.GetSortKey())})
		for _, pair := range response.GetKvs() {
			result.Item = &keelsonv1.Item{Value: pair.GetValue(), Version: uint64(pair.GetModRevision())}
		}
		return err
	})
}

func (t *target) Write(ctx context.Context, request *keelsonv1.WriteRequest) (*keelsonv1.WriteResponse, error) {
	put, err := peer.GetOnlyPut(request)
	if err != nil {
		return nil, err
	}
	result := &keelsonv1.WriteResponse{}
	return result, t.callMember(ctx, &t.writeMember, func(ctx context.Context, client etcdserverpb.KVClient) error {
		response, err := client.Put(ctx, &etcdserverpb.PutRequest{Key: peer.EncodeKey(request.GetPartitionKey(), put.GetSortKey()), Value: put.GetValue()})
		result.Version = uint64(response.GetHeader().GetRevision())
		return err
	})
}

func (t *target) Close() error {
	var err error
	for _, connection := range t.connections {
		err = errors.Join(err, connection.Close())
	}
	return err
}
