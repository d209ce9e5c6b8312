package itemfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/quota"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// A write ends with the line that reaches maxWriteBytes.
	maxWriteBytes = 256 << 10
	// These bound the writes that have started and are not yet part of the position.
	maxPendingWrites, maxPendingBytes = 1024, 16 << 20
	// orderingClassCount is the number of classes of partition keys. The writes of one class run in input order.
	orderingClassCount = 16 * maxPendingWrites
)

// pendingWrite holds adjacent lines of one partition key.
type pendingWrite struct {
	client.Write
	firstLine int
	end       Position
	byteCount int64
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// importer is the reading half of an import.
type importer struct {
	store  *client.Client
	reader *lineReader
	// started has the writes in input order.
	started      chan *pendingWrite
	pendingBytes *semaphore.Weighted
	latestDone   [orderingClassCount]chan struct{}
	summary      Summary
	hasItem      bool
}

// Import writes the items on the lines of input after start to the client's table. Of two lines with the same keys, the
// later one wins. It stops at the first invalid line or failed write. Every line up to the returned position has been
// written, and so has every line up to each position that it passes to reportProgress. The summary is that of a whole
// input, and empty after an error.
func Import(ctx context.Context, store *client.Client, input io.Reader, start Position, reportProgress func(Position) error,
) (Position, Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	i := &importer{
		store: store, reader: newLineReader(input),
		started: make(chan *pendingWrite, maxPendingWrites), pendingBytes: semaphore.NewWeighted(maxPendingBytes),
		summary: Summary{IsLowerBound: start.LineCount > 0}, hasItem: start.LineCount > 0,
	}
	var readErr error
	go func() {
		defer close(i.started)
		if readErr = i.reader.skipTo(start); readErr == nil {
			readErr = i.startWrites(ctx)
		}
	}()
	for position := start; ; {
		select {
		case <-ctx.Done(): // A read of a pipe cannot be interrupted.
			return position, Summary{}, ctx.Err()
		case write, isOpen := <-i.started:
			if !isOpen && readErr != nil {
				return position, Summary{}, readErr
			} else if !isOpen {
				return position, i.summary, nil
			}
			<-write.done
			i.pendingBytes.Release(write.byteCount)
			if write.err != nil {
				return position, Summary{}, fmt.Errorf("write lines %d to %d: %w", write.firstLine, write.end.LineCount, write.err)
			}
			position = write.end
			if err := reportProgress(position); err != nil {
				return position, Summary{}, err
			}
		}
	}
}

// readItem skips empty lines.
func (i *importer) readItem() (partitionKey string, put client.Mutation, byteCount int, err error) {
	var text []byte
	for len(text) == 0 {
		if text, err = i.reader.readLine(); err != nil {
			return "", put, 0, err
		}
	}
	if format := describeOtherFormat(text); !i.hasItem && format != "" {
		return "", put, 0, fmt.Errorf("the input %s; expected %s", format, expectedFormat)
	}
	line, err := parseLine(text)
	if err != nil {
		return "", put, 0, fmt.Errorf("line %d: %w", i.reader.position.LineCount, err)
	}
	i.hasItem = true
	i.summary.addLine(line, time.Now())
	return line.partitionKey, client.PutWithExpireTime(line.sortKey, line.value, line.expireTime), len(text), nil
}

func (i *importer) startWrites(ctx context.Context) error {
	var write *pendingWrite
	for {
		partitionKey, put, byteCount, err := i.readItem()
		if write != nil && (err != nil || partitionKey != write.PartitionKey ||
			len(write.Mutations) == limits.MaxMutations || write.byteCount >= maxWriteBytes) {
			if err := i.startWrite(ctx, write); err != nil {
				return err
			}
			write = nil
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if write == nil {
			write = &pendingWrite{firstLine: i.reader.position.LineCount, done: make(chan struct{})}
			write.PartitionKey = partitionKey
		}
		write.Mutations = append(write.Mutations, put)
		write.byteCount += int64(byteCount)
		write.end = i.reader.position
	}
}

func (i *importer) startWrite(ctx context.Context, write *pendingWrite) error {
	if err := i.pendingBytes.Acquire(ctx, write.byteCount); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case i.started <- write:
	}
	latest := &i.latestDone[xxh3.HashString(write.PartitionKey)%orderingClassCount]
	previousDone := *latest
	*latest = write.done
	go func() {
		defer close(write.done)
		if previousDone != nil {
			<-previousDone
		}
		write.err = retryPuts(ctx, func(ctx context.Context) error {
			_, err := i.store.Write(ctx, write.Write)
			return err
		})
	}()
	return nil
}

// retryPuts repeats write while it waits for the quota. That can outlast the session of a write with an unknown outcome.
// None of its attempts can then be applied later, and puts may be applied twice, so it is repeated as a new operation.
func retryPuts(ctx context.Context, write func(context.Context) error) error {
	for {
		err := quota.RetryWhileExceeded(ctx, write)
		if !errors.Is(err, wire.ReasonError(wire.Reason_REASON_SESSION_EXPIRED)) {
			return err
		}
	}
}
