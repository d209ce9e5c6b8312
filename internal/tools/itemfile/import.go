package itemfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/base/wait"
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
	// sortKeys has the key of each line. expireTimes has the time of each key's last line.
	sortKeys    []string
	expireTimes map[string]time.Time
	firstLine   int
	end         Position
	byteCount   int64
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// importer is the reading half of an import.
type importer struct {
	reader *lineReader
	// started has the writes in input order.
	started      chan *pendingWrite
	pendingBytes *semaphore.Weighted
	latestDone   [orderingClassCount]chan struct{}
	summary      Summary
	hasItem      bool
	// quietTime is when no write of an earlier import can be applied any more. hasShortLivedLine is true once a line has expired before it.
	quietTime         time.Time
	hasShortLivedLine bool
	writer            guardedWriter
}

// Import writes the items on the lines of input after start to the client's table. Of two lines with the same keys, the
// later one wins. It stops at the first invalid line or failed write. Every line up to the returned position has been
// written, and so has every line up to each position that it passes to reportProgress. The summary is that of a whole
// input, and empty after an error. isRepeated is true if an earlier import of input has failed or was interrupted.
func Import(ctx context.Context, store itemStore, input io.Reader, start Position, isRepeated bool,
	reportProgress func(Position) error,
) (Position, Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	i := &importer{
		writer: guardedWriter{store: store}, reader: newLineReader(input),
		started: make(chan *pendingWrite, maxPendingWrites), pendingBytes: semaphore.NewWeighted(maxPendingBytes),
		summary: Summary{IsLowerBound: start.LineCount > 0}, hasItem: start.LineCount > 0,
	}
	if isRepeated {
		i.quietTime = time.Now().Add(maxWriteDelay)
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
func (i *importer) readItem(ctx context.Context) (line parsedLine, byteCount int, err error) {
	var text []byte
	for len(text) == 0 {
		if text, err = i.reader.readLine(); err != nil {
			return line, 0, err
		}
	}
	if format := describeOtherFormat(text); !i.hasItem && format != "" {
		return line, 0, fmt.Errorf("the input %s; expected %s", format, expectedFormat)
	}
	if line, err = parseLine(text); err != nil {
		return line, 0, fmt.Errorf("line %d: %w", i.reader.position.LineCount, err)
	}
	i.hasItem = true
	mayBeRepeated := i.summary.addLine(line, time.Now())
	// An item that expires is absent again, so the condition of a delayed write can hold.
	i.hasShortLivedLine = i.hasShortLivedLine || expiresBefore(line.expireTime, i.quietTime)
	if mayBeRepeated && i.hasShortLivedLine && time.Now().Before(i.quietTime) && !wait.Sleep(ctx, time.Until(i.quietTime)) {
		return line, 0, ctx.Err()
	}
	return line, len(text), nil
}

// expiresBefore takes the zero value of expireTime for none.
func expiresBefore(expireTime, limit time.Time) bool {
	return !expireTime.IsZero() && expireTime.Before(limit)
}

// shuffleKeys returns the sort keys in a random order that ends with lastKey. Items often expire in the order of their keys.
func (w *pendingWrite) shuffleKeys(lastKey string) []string {
	sortKeys := slices.DeleteFunc(slices.Collect(maps.Keys(w.expireTimes)), func(sortKey string) bool { return sortKey == lastKey })
	rand.Shuffle(len(sortKeys), func(a, b int) { sortKeys[a], sortKeys[b] = sortKeys[b], sortKeys[a] })
	return append(sortKeys, lastKey)
}

func (i *importer) startWrites(ctx context.Context) error {
	var write *pendingWrite
	for {
		line, byteCount, err := i.readItem(ctx)
		if write != nil && (err != nil || line.partitionKey != write.PartitionKey ||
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
			write.PartitionKey, write.expireTimes = line.partitionKey, map[string]time.Time{}
		}
		write.sortKeys, write.expireTimes[line.sortKey] = append(write.sortKeys, line.sortKey), line.expireTime
		write.Mutations = append(write.Mutations, client.PutWithExpireTime(line.sortKey, line.value, line.expireTime))
		write.byteCount += int64(byteCount)
		write.end = i.reader.position
	}
}

// selectGuardKeys returns the sort key of the first item that expires last. An expired item would satisfy the condition of a
// delayed write again, so it returns all keys if that item expires before limit.
func (w *pendingWrite) selectGuardKeys(limit time.Time) []string {
	guardKey := w.sortKeys[0]
	for _, sortKey := range w.sortKeys[1:] {
		guardTime, expireTime := w.expireTimes[guardKey], w.expireTimes[sortKey]
		if !guardTime.IsZero() && (expireTime.IsZero() || expireTime.After(guardTime)) {
			guardKey = sortKey
		}
	}
	if expiresBefore(w.expireTimes[guardKey], limit) {
		return slices.Sorted(maps.Keys(w.expireTimes))
	}
	return []string{guardKey}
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
		write.err = i.writer.writeItems(ctx, write)
	}()
	return nil
}
