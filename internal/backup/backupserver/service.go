// Package backupserver creates, verifies and restores backups on a node. docs/internals/backup.md has the design.
//
// "Partition 0" stands for a table's leaf with hash 0. Its primary is the coordinator: it stores the jobs and the schedule
// there, and sends tasks to the primaries of all leaves. A task keeps no state on its node, and may be repeated on any primary.
package backupserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/shard"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// taskMethod is the wire.Invocation.Method of a wire.BackupTask.
	taskMethod = "Backup"
	// taskTimeout allows for the upload of a whole WAL at the lowest rate.
	taskTimeout = 15 * time.Minute
	// sliceDuration is the time after which a task reports its progress.
	sliceDuration = 3 * time.Second
	// maxRequestCount bounds the tasks and admin calls in progress.
	maxRequestCount = 1024
	// maxOpenRepositoryCount bounds the cache that lets tasks reuse their connections.
	maxOpenRepositoryCount = 16
	// A chunk has at most maxChunkBytes of rows, and the chunks in progress take about 1/16 of the node's memory.
	maxChunkBytes, memoryBytesPerChunkByte = 8 << 20, 48
)

// Config holds the dependencies of a Service.
type Config struct {
	Logger      *slog.Logger
	MemoryBytes int64
	CoreCount   int
	// GetWALState returns the position of the next record, and the size of the WAL at which a log hold ends.
	GetWALState func() (end, retentionBytes uint64)
	// PostToShard runs action in the shard of a partition, now or later. Actions keep their order.
	PostToShard       func(partitionID id.Partition, action func(*shard.Shard))
	GetClient         func() (*client.Client, error)
	ReadRouting       func(read func(*routing.Table))
	GetClusterVersion func() id.ClusterVersion
	GetClusterID      func() uint64
	ReadClock         func() clustertime.Reading
	// ReserveBandwidth returns the pause that must follow the transfer of byteCount bytes.
	ReserveBandwidth func(byteCount int) time.Duration
}

// Service is safe for concurrent use.
type Service struct {
	config          Config
	chunkBytes      int
	requestSlots    *semaphore.Weighted
	transferLimiter *transferLimiter
	bufferPool      sync.Pool
	// schedulers maps an id.Partition to its *scheduler.
	schedulers sync.Map
	// restoringPartitions has the id.Partition of each running restore task.
	restoringPartitions sync.Map

	repositoryMutex sync.Mutex
	repositories    map[locationKey]*repository.Repository
}

type locationKey struct{ url, encryptionKey string }

// New returns an idle Service.
func New(config Config) *Service {
	budgetBytes := config.MemoryBytes / memoryBytesPerChunkByte
	slotCount := max(min(budgetBytes/maxChunkBytes, int64(config.CoreCount)), 2)
	return &Service{
		config: config, chunkBytes: int(min(budgetBytes/slotCount, maxChunkBytes)),
		requestSlots: semaphore.NewWeighted(maxRequestCount), transferLimiter: newTransferLimiter(int(slotCount)),
		bufferPool:   sync.Pool{New: func() any { return &transferBuffers{} }},
		repositories: map[locationKey]*repository.Repository{},
	}
}

// OwnsRequest reports whether request is for HandleRequest.
func OwnsRequest(request *wire.Request) bool {
	if request.Admin != nil {
		return adminHandlers[request.Admin.Method] != nil
	}
	return request.Workflow.GetMethod() == taskMethod
}

// HandleRequest serves an authorized admin call or task. It does not block, and calls respond once, on any goroutine.
func (s *Service) HandleRequest(request *wire.Request, respond func(*wire.Response)) {
	if !s.requestSlots.TryAcquire(1) {
		respond(kv.MakeError(wire.Code_CODE_OVERLOADED, fmt.Sprintf("the node has %d backup calls in progress", maxRequestCount)))
		return
	}
	go func() {
		defer s.requestSlots.Release(1)
		timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, taskTimeout)
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		if request.Admin != nil {
			request.Admin.Session = cmp.Or(request.Admin.Session, request.Session)
			respond(s.serveAdminCall(ctx, request.Admin))
		} else {
			respond(s.serveTask(ctx, id.Partition(request.Partition), request.Workflow.Body))
		}
	}()
}

// hasVersion5 reports whether the cluster may store what release 0.4.0 does not know.
func (s *Service) hasVersion5() bool { return s.config.GetClusterVersion() >= id.ClusterVersion5 }

// openRepository returns a cached repository if there is one.
func (s *Service) openRepository(
	ctx context.Context, location *keelsonv1.BackupLocation, mayCreate bool,
) (*repository.Repository, error) {
	key := locationKey{location.GetUrl(), string(location.GetEncryptionKey())}
	s.repositoryMutex.Lock()
	opened := s.repositories[key]
	s.repositoryMutex.Unlock()
	if opened != nil {
		return opened, nil
	}
	opened, err := repository.Open(ctx, location, mayCreate)
	if err != nil {
		return nil, err
	}
	s.repositoryMutex.Lock()
	defer s.repositoryMutex.Unlock()
	if len(s.repositories) >= maxOpenRepositoryCount {
		clear(s.repositories)
	}
	s.repositories[key] = opened
	return opened, nil
}

// connectRepository is openRepository that also checks the key, and returns the repository's ID.
func (s *Service) connectRepository(
	ctx context.Context, location *keelsonv1.BackupLocation, mayCreate bool,
) (*repository.Repository, uint64, error) {
	opened, err := s.openRepository(ctx, location, mayCreate)
	if err != nil {
		return nil, 0, err
	}
	repositoryID, err := opened.ReadID(ctx, mayCreate)
	return opened, repositoryID, err
}

// reconnectRepository refuses a directory that only has the path of the one in which a job began.
func (s *Service) reconnectRepository(
	ctx context.Context, location *keelsonv1.BackupLocation, expectedID uint64,
) (*repository.Repository, error) {
	opened, repositoryID, err := s.connectRepository(ctx, location, false)
	if err == nil && repositoryID != expectedID {
		err = repository.NewError(client.ErrConditionFailed,
			"%s holds repository %016x, expected %016x; every node must have the same directory mounted",
			location.Url, repositoryID, expectedID)
	}
	return opened, err
}

// transferBuffers is the memory of one transfer slot.
type transferBuffers struct {
	repository.Buffers
	output  partition.Batch
	encoder run.PortableEncoder
}

// runTransfers runs transfer with the memory of a slot, and the end of its slice.
func (s *Service) runTransfers(
	ctx context.Context, owner transferOwner, transfer func(buffers *transferBuffers, deadline time.Time) error,
) error {
	release, err := s.transferLimiter.acquirePermit(ctx, owner)
	if err != nil {
		return err
	}
	defer release()
	buffers := s.bufferPool.Get().(*transferBuffers) // The pool holds no other type.
	if err = transfer(buffers, time.Now().Add(sliceDuration)); err == nil {
		s.bufferPool.Put(buffers) // After an error, an abandoned call may still access them.
	}
	return err
}

// paceTransfer yields to the node's clients. A cancellation of ctx fails the next operation.
func (s *Service) paceTransfer(ctx context.Context, byteCount int) {
	wait.Sleep(ctx, s.config.ReserveBandwidth(byteCount))
}

// classifyError returns client.ErrUnavailable for an error that a repetition may remove.
func classifyError(err error) *client.Error {
	failure, found := errors.AsType[*client.Error](err)
	if !found || failure.Code == client.ErrDeadlineExceeded || failure.Code == client.ErrCanceled {
		return &client.Error{Code: client.ErrUnavailable, Message: strings.ToValidUTF8(err.Error(), "\uFFFD")}
	}
	return failure
}

// mustMarshal encodes a message, which cannot fail.
func mustMarshal(message repository.Message) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}
