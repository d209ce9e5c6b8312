package promises

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	// The worker processes consume liveSubscription. The test process consumes delayedSubscription after each round's
	// faults, so its backlog meets all of them. Both are on the default table.
	liveSubscription    = "live"
	delayedSubscription = "delayed"
	// feedRetention is a setting of resizedTable, whose subscriptions may therefore fail with a gap.
	feedRetention = 5 * time.Second
	// feedFileSuffix makes the path of the feed events from that of the worker events.
	feedFileSuffix = ".feed"
)

// feedEvent is one delivered change, or with Gap the notice of a gap.
type feedEvent struct {
	// ConsumerStart precedes the connection of the consumer.
	Time, ConsumerStart          time.Duration
	Table, Key                   string
	ConfigurationNumber, Version uint64
	Mutations                    []feedMutation `json:",omitempty"`
	Purged                       bool           `json:",omitempty"`
	Gap                          string         `json:",omitempty"`
}

type feedMutation struct {
	SortKey     string
	Deleted     bool      `json:",omitempty"`
	ValueDigest uint64    `json:",omitempty"`
	ExpireTime  time.Time `json:",omitzero"`
	// Value replaces ValueDigest in the file of another language's worker.
	Value []byte `json:",omitempty"`
}

// feedRecord holds the events of one subscription for the keys of one round, in the order of their arrival.
type feedRecord struct {
	Name, Table string
	// MayHaveGap is set if the consumer may lag beyond the retention.
	MayHaveGap bool
	Events     []feedEvent
}

// newFeedRecorder returns a consumer that fails one call in 50, after it has recorded a prefix of the changes.
func newFeedRecorder(recordEvents func([]feedEvent) error) workflow.Subscription {
	start := readMonotonicClock()
	return workflow.Subscription{
		HandleChanges: func(_ context.Context, table string, changes []workflow.Change) (err error) {
			if rand.IntN(50) == 0 {
				changes, err = changes[:rand.IntN(len(changes)+1)], errors.New("requested failure of the consumer")
			}
			var events []feedEvent
			for _, change := range changes {
				event := feedEvent{
					Time: readMonotonicClock(), ConsumerStart: start, Table: table, Key: change.PartitionKey,
					ConfigurationNumber: change.ConfigurationNumber, Version: change.Version, Purged: change.Purged,
				}
				for _, changed := range change.Mutations {
					event.Mutations = append(event.Mutations, feedMutation{
						SortKey: changed.SortKey, Deleted: changed.Deleted, ValueDigest: xxh3.Hash(changed.Value), ExpireTime: changed.ExpireTime,
					})
				}
				events = append(events, event)
			}
			return errors.Join(err, recordEvents(events))
		},
		// The notice is repeated, so an error loses nothing.
		HandleGap: func(table, reason string) {
			_ = recordEvents([]feedEvent{{Time: readMonotonicClock(), Table: table, Gap: reason}})
		},
	}
}

// appendFeedEvents uses one write, so that the file has the order of the handlers' calls.
func appendFeedEvents(file *os.File, events []feedEvent) error {
	// The leading newline separates these events from one that SIGKILL truncated.
	lines := []byte{'\n'}
	for _, event := range events {
		lines = append(append(lines, encodeJSON(event)...), '\n')
	}
	_, err := file.Write(lines)
	return err
}

// feedCollector fills a feedRecord with the events of one round.
type feedCollector struct {
	prefix string
	mutex  sync.Mutex
	record feedRecord
}

func (c *feedCollector) addEvents(events []feedEvent) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, event := range events {
		if event.Gap != "" || strings.HasPrefix(event.Key, c.prefix) {
			c.record.Events = append(c.record.Events, event)
		}
	}
	return nil
}

func (c *feedCollector) copyRecord() feedRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.record
}

// readLiveFeed adds the complete lines that the workers have appended since the last call.
func (f *fixture) readLiveFeed(collector *feedCollector) {
	file, err := os.Open(f.eventPath + feedFileSuffix)
	f.requireNoError(err)
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, f.feedOffset, 1<<62))
	f.requireNoError(err)
	content = content[:bytes.LastIndexByte(content, '\n')+1]
	f.feedOffset += int64(len(content))
	for line := range bytes.Lines(content) {
		event := decodeJSON[feedEvent](line)
		for index, changed := range event.Mutations {
			if changed.Value != nil {
				event.Mutations[index].ValueDigest, event.Mutations[index].Value = xxh3.Hash(changed.Value), nil
			}
		}
		f.requireNoError(collector.addEvents([]feedEvent{event}))
	}
}

// startConsumer runs a worker for one subscription in the test process, after startDelay and until stop is called.
func (f *fixture) startConsumer(collector *feedCollector, startDelay time.Duration) (stop func()) {
	worker := workflow.NewWorker(workflow.Config{Endpoints: f.ListEndpoints(), Logger: slog.New(slog.DiscardHandler)})
	worker.RegisterSubscription(collector.record.Name, newFeedRecorder(collector.addEvents))
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		select {
		case <-ctx.Done():
		case <-time.After(startDelay):
			if err := worker.Run(ctx); err != nil && ctx.Err() == nil {
				f.t.Errorf("the consumer of subscription %s has failed: %v", collector.record.Name, err)
			}
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) createSubscriptions() {
	// The command line has no credential for a cluster with TLS.
	harness.CallAdmin(f.Cluster, adminClient.UpdateTable, &keelsonv1.UpdateTableRequest{Table: "default", AddSubscription: liveSubscription})
	if f.combined != nil {
		f.runCommand("subscription", "create", delayedSubscription)
		f.runCommand("table", "set", resizedTable, "--feed-retention", feedRetention.String())
	}
}

// recordGapCause precedes an action that may end the subscriptions of tables with a gap.
func (f *fixture) recordGapCause(tables ...string) {
	recorded := &f.load.record
	if recorded.GapCauseTimes == nil {
		recorded.GapCauseTimes = map[string]time.Duration{}
	}
	for _, table := range tables {
		if _, exists := recorded.GapCauseTimes[table]; !exists {
			recorded.GapCauseTimes[table] = readMonotonicClock()
		}
	}
}

// replaceSubscriptions follows a round that may have ended them with a gap, so that the next one checks every change again.
func (f *fixture) replaceSubscriptions() {
	f.Kill(f.ListWorkers()...)
	f.readLiveFeed(&feedCollector{})
	for _, name := range []string{liveSubscription, delayedSubscription} {
		harness.CallAdmin(f.Cluster, adminClient.UpdateTable, &keelsonv1.UpdateTableRequest{Table: "default", RemoveSubscription: name})
	}
	f.createSubscriptions()
	f.StartProcesses(f.ListWorkers()...)
}

// startLaggingFeed creates a subscription whose consumer starts before or after feedRetention.
func (f *fixture) startLaggingFeed(l *load) {
	l.laggingFeed = &feedCollector{prefix: l.prefix, record: feedRecord{Name: l.prefix + "lagging", Table: resizedTable, MayHaveGap: true}}
	f.runCommand("subscription", "create", l.laggingFeed.record.Name, "--table", resizedTable)
	l.stopLaggingFeed = f.startConsumer(l.laggingFeed, time.Duration(f.Random.Int64N(int64(3*feedRetention/2))))
}

// drainFeeds records the feeds once they lack no change, or after drainTimeout. checkRecord reports what they lack.
func (f *fixture) drainFeeds() {
	l := f.load
	collectors := []*feedCollector{{prefix: l.prefix, record: feedRecord{Name: liveSubscription, Table: "default"}}}
	if f.combined != nil && f.combined.undoesCommits {
		defer f.replaceSubscriptions()
	}
	if f.combined != nil {
		collectors = append(collectors, l.laggingFeed)
		defer f.runCommand("subscription", "delete", l.laggingFeed.record.Name, "--table", resizedTable, "--yes")
		defer l.stopLaggingFeed()
		delayed := &feedCollector{prefix: l.prefix, record: feedRecord{Name: delayedSubscription, Table: "default"}}
		collectors = append(collectors, delayed)
		defer f.startConsumer(delayed, 0)()
	}
	for start := time.Now(); ; time.Sleep(300 * time.Millisecond) {
		f.readLiveFeed(collectors[0])
		l.record.Feeds = nil
		for _, collector := range collectors {
			l.record.Feeds = append(l.record.Feeds, collector.copyRecord())
		}
		found := violations{}
		if found.checkFeeds(&l.record); len(found[promiseFeedComplete]) == 0 || time.Since(start) > drainTimeout {
			return
		}
	}
}

// countFeedEvents adds to counts what shows that the round has reached each case.
func countFeedEvents(recorded *roundRecord, counts map[string]int) {
	for _, feed := range recorded.Feeds {
		counts["feed deliveries"] += len(feed.Events)
		if slices.ContainsFunc(feed.Events, func(event feedEvent) bool { return event.Gap != "" }) {
			counts["feeds with a gap"]++
		}
	}
}
