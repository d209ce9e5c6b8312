package verify

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

const (
	// callersPerStream callers share each key. They start their bursts together, so that their operations overlap.
	callersPerStream = 3
	burstLength      = 2
	// operationsPerKey bounds the checker's search on one key.
	operationsPerKey = 400
	// maxFailureCount bounds the responses that are kept as evidence of a broken API contract.
	maxFailureCount = 20
)

// Load is a running workload and its history. Its methods are goroutine-safe.
//
// Each keyStream is a sequence of keys in one partition, with callers of its own. An unavailable partition therefore does
// not reduce the load on the others.
type Load struct {
	clients []Client
	table   Table
	options Options
	// runID names the clock and prefixes every key.
	runID   string
	origin  time.Time
	streams []*keyStream

	stopCallers context.CancelFunc
	callers     sync.WaitGroup

	mutex      sync.Mutex
	operations []checker.Operation
	failures   []error
}

// keyStream is guarded by Load.mutex.
type keyStream struct {
	index      int
	partition  int
	isWorkflow bool
	key        string
	// sequence counts the operations on key, and candidateCount the names that were tried for a key.
	sequence, candidateCount int
	// lastWriteStart is the start time of the latest acknowledged write or step.
	lastWriteStart time.Duration
}

// StartLoad starts a load that spreads its callers over clients. Call Stop or Finish to end it.
func StartLoad(clients []Client, table Table, options Options) *Load {
	ctx, cancel := context.WithCancel(context.Background())
	l := &Load{
		clients: clients, table: table, options: options.applyDefaults(), runID: cryptorand.Text()[:10], origin: time.Now(),
		stopCallers: cancel,
	}
	partitions := l.options.Partitions
	if len(partitions) == 0 {
		leaves := slices.Collect(table.Leaves.Iterate())
		for _, position := range rand.New(rand.NewPCG(options.Seed, 0)).Perm(len(leaves)) {
			partitions = append(partitions, int(leaves[position]))
		}
		partitions = partitions[:min(len(partitions), (l.options.KeyCount+1)/2)]
	}
	streamCount := l.options.KeyCount + l.options.WorkflowCount
	period := time.Duration(streamCount*callersPerStream*burstLength) * time.Second / time.Duration(l.options.Rate)
	for index := range streamCount {
		// Two streams share a partition and a phase, which exercises the order across keys.
		pair := index / 2
		s := &keyStream{index: index, partition: partitions[pair%len(partitions)], isWorkflow: index >= l.options.KeyCount}
		l.streams = append(l.streams, s)
		phase := period * time.Duration(2*pair) / time.Duration(streamCount)
		for offset := range callersPerStream {
			c := l.newCaller(index*callersPerStream + offset)
			l.callers.Go(func() { c.runBursts(ctx, s, max(period, 1), phase) })
		}
	}
	return l
}

// caller issues one operation at a time.
type caller struct {
	*Load
	number int
	client Client
	source *rand.ChaCha8
	random *rand.Rand
	// lastVersion is the latest version of the item "a" that this caller has seen.
	lastVersion uint64
}

func (l *Load) newCaller(number int) *caller {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], l.options.Seed)
	binary.BigEndian.PutUint64(seed[8:], uint64(number))
	source := rand.NewChaCha8(seed)
	return &caller{Load: l, number: number, client: l.clients[number%len(l.clients)], source: source, random: rand.New(source)}
}

func (c *caller) runBursts(ctx context.Context, s *keyStream, period, phase time.Duration) {
	for {
		if !wait.Sleep(ctx, period-(c.GetTime()+phase)%period) {
			return
		}
		for count := 0; count < burstLength && ctx.Err() == nil; count++ {
			operation, sequence := c.beginOperation(s)
			if s.isWorkflow {
				c.invokeWorkflow(&operation, sequence)
			} else {
				c.accessItems(&operation, sequence)
			}
			c.recordOperation(s, operation)
		}
	}
}

// beginOperation returns an operation on the stream's key and its sequence number on that key, from 1.
func (c *caller) beginOperation(s *keyStream) (checker.Operation, int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for s.key == "" || s.sequence == operationsPerKey {
		s.candidateCount++
		key := fmt.Sprintf("keelson.verify-%s-%d-%d", c.runID, s.index, s.candidateCount)
		if c.table.Leaves.FindKey(key) == uint32(s.partition) {
			s.key = key
			s.sequence = 0
		}
	}
	s.sequence++
	return c.newOperation(s.key), s.sequence
}

func (c *caller) newOperation(key string) checker.Operation {
	partition := id.MakePartition(c.table.ID, c.table.Leaves.FindKey(key))
	return checker.Operation{Clock: c.runID, Client: c.number, Key: key, Partition: partition}
}

func (l *Load) recordOperation(s *keyStream, operation checker.Operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, operation)
	isStep := operation.Kind == checker.KindCall && !operation.Step.ReadOnly
	if s != nil && operation.Outcome == checker.OutcomeOK && (operation.Kind == checker.KindWrite || isStep) {
		s.lastWriteStart = max(s.lastWriteStart, operation.Start)
	}
}

func (l *Load) recordFailure(operation *checker.Operation, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.failures) < maxFailureCount {
		l.failures = append(l.failures, fmt.Errorf("%s on %q at %v: %w", operation.Kind, operation.Key, operation.Start, err))
	}
}

// GetTime returns the current time on the clock of the history.
func (l *Load) GetTime() time.Duration { return time.Since(l.origin) }

// GetOrigin returns the wall-clock time at which GetTime was 0.
func (l *Load) GetOrigin() time.Time { return l.origin }

// ListStalledPartitions returns the indexes of the partitions in which a key or workflow has no acknowledged write
// that started after since.
func (l *Load) ListStalledPartitions(since time.Duration) []int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var partitions []int
	for _, s := range l.streams {
		if s.lastWriteStart <= since {
			partitions = append(partitions, s.partition)
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// ListOperations returns the finished operations that started at or after since.
func (l *Load) ListOperations(since time.Duration) []checker.Operation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var operations []checker.Operation
	for _, operation := range l.operations {
		if operation.Start >= since {
			operations = append(operations, operation)
		}
	}
	return operations
}

// Stop starts no more operations and waits for those in flight.
func (l *Load) Stop() {
	l.stopCallers()
	l.callers.Wait()
}
