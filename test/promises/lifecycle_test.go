package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// TestLifecyclePromisesHoldUnderFaults is the short form of the Lifecycle runs of TestPromisesHoldUnderCombinedFaults.
func TestLifecyclePromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	scenarios := listShortScenarios()
	run := combinedRun{nodeCount: 3, scenariosPerRound: len(scenarios), lifecycle: restoresUnderFaults}
	run.checkScenarios(t, scenarios)
}

func listShortScenarios() []scenario {
	return append(selectScenarios(basicScenarios, "kill", "pause", "isolate"),
		scenario{"power loss", func(f *fixture) { f.restartAfterPowerLoss(f.listServers()...) }})
}

var lifecycleScenarios = selectScenarios(allScenarios,
	"kill", "pause", "isolate", "drain", "power loss", "full disks", "long outage", "primary moves", "manager rebuild", "overlapping faults")

// outageScenarios run on a small table, so that each of them interrupts several restores.
var outageScenarios = append(selectScenarios(storageScenarios,
	"consecutive outages", "power loss at a new file", "interrupted copy to an empty disk", "power loss on full disks"),
	scenario{"loss of the manager", (*fixture).eraseManager})

func selectScenarios(candidates []scenario, names ...string) []scenario {
	return slices.DeleteFunc(slices.Clone(candidates), func(s scenario) bool { return !slices.Contains(names, s.name) })
}

// lifecycleMode adds backups, restores, expiry, purges, table scans and changes of settings to a combinedRun.
type lifecycleMode int

const (
	noLifecycle lifecycleMode = iota
	restoresUnderFaults
	// restoresAfterFaults is for the scenarios that would roll a restored table back too.
	restoresAfterFaults
)

// interval holds two times of the monotonic clock.
type interval struct{ Start, End time.Duration }

func (i interval) containsTime(instant time.Duration) bool {
	return instant > i.Start && instant < i.End
}

// tableScan is a scan of all segments of a table.
type tableScan struct {
	interval
	// Groups has the keys of this round, in the order of their arrival.
	Groups []scannedGroup `json:"-"`
}

// scannedGroup holds the items of one partition key in one page. Its interval is that of the page's last attempt.
type scannedGroup struct {
	interval
	Key   string
	Items []expiringItem
	// IsComplete is set if the page has other groups before and after this one.
	IsComplete bool
}

func (f *fixture) startLifecycleLoad(l *load) {
	const expiringClientCount = 4
	directory := filepath.Join(f.Directory, "backups")
	f.requireNoError(os.RemoveAll(directory))
	// Each round has its own repository, since one has room for at most 159 restores.
	directory = filepath.Join(directory, l.prefix)
	f.requireNoError(os.MkdirAll(directory, 0o700))
	f.backupURL = "file://" + directory
	loops := slices.Repeat([]func(*load, *rand.Rand){f.useExpiringKey}, expiringClientCount)
	if f.combined.lifecycle == restoresUnderFaults {
		f.runCommand("table", "set", resizedTable, "--workflow-retention", workflowRetention.String(), "--history-retention", historyRetention.String())
		loops = append(loops, f.checkRetention)
	}
	for _, runIteration := range append(loops, f.cycleBackup, f.cycleSettings, f.scanDefaultTable) {
		random := rand.New(rand.NewPCG(f.Random.Uint64(), 0))
		l.goroutines.Go(func() {
			for !l.isStopping.Load() && !f.t.Failed() {
				runIteration(l, random)
			}
		})
	}
}

// retryUntilSuccess is a goroutine-safe WaitUntil. It returns false once the test has failed.
func (f *fixture) retryUntilSuccess(description string, attempt func(ctx context.Context) error) bool {
	const timeout, retryDelay = 2 * repairTimeout, 100 * time.Millisecond
	for start := time.Now(); !f.t.Failed(); time.Sleep(retryDelay) {
		err := attempt(f.t.Context())
		if err == nil {
			return true
		}
		if time.Since(start) > timeout {
			f.t.Errorf("waited %v until %s: %v", timeout, description, err)
		}
	}
	return false
}

func (f *fixture) retryCommand(arguments ...string) {
	f.retryUntilSuccess("a command succeeds", func(context.Context) error {
		_, err := f.tryCommand(arguments...)
		return err
	})
}

// retryCreation repeats a command until it, or an earlier attempt, has created its table.
func (f *fixture) retryCreation(arguments ...string) {
	hasEarlierAttempt := false
	f.retryUntilSuccess("a command creates its table", func(context.Context) error {
		_, err := f.tryCommand(arguments...)
		if err != nil && hasEarlierAttempt && strings.Contains(err.Error(), "already exists") {
			return nil
		}
		hasEarlierAttempt = true
		return err
	})
}

func sleepRandomly(random *rand.Rand, maxDuration time.Duration) {
	time.Sleep(time.Duration(random.Int64N(int64(maxDuration))))
}

// cycleSettings changes one setting of the default table, and pauses its workflows for up to a second.
func (f *fixture) cycleSettings(l *load, random *rand.Rand) {
	flags := []string{
		"--default-ttl=400d", "--default-ttl=never", "--workflow-retention=30d", "--workflow-retention=never",
		"--node-operations-per-second=5000", "--node-operations-per-second=0",
	}
	f.retryCommand("table", "set", "default", flags[random.IntN(len(flags))])
	sleepRandomly(random, 3*time.Second)
	f.retryCommand("table", "pause-workflows", "default")
	pause := interval{Start: readMonotonicClock()}
	sleepRandomly(random, time.Second)
	pause.End = readMonotonicClock()
	// After a failure of the test, retryCommand has not paused the workflows.
	if !f.t.Failed() {
		l.record.Pauses = append(l.record.Pauses, pause)
	}
	f.retryCommand("table", "resume-workflows", "default")
	sleepRandomly(random, 3*time.Second)
}

func (f *fixture) scanDefaultTable(l *load, random *rand.Rand) {
	if scan := f.scanTable(l, random, "default"); scan != nil {
		l.record.TableScans = append(l.record.TableScans, scan)
	}
	sleepRandomly(random, time.Second)
}

// scanTable repeats each page with its token until it succeeds. It returns nil if the test has failed.
func (f *fixture) scanTable(l *load, random *rand.Rand, table string) *tableScan {
	scan := &tableScan{interval: interval{Start: readMonotonicClock()}}
	request := &keelsonv1.ScanTableRequest{Table: table, SegmentCount: 1 + random.Uint32N(9), Limit: 50 + random.Uint32N(950)}
	for request.Segment < request.SegmentCount {
		var page *keelsonv1.ScanTableResponse
		var pageInterval interval
		if !f.retryUntilSuccess("a page of table "+table+" is read", func(ctx context.Context) (err error) {
			pageInterval.Start = readMonotonicClock()
			page, err = f.client.ScanTablePage(ctx, request)
			pageInterval.End = readMonotonicClock()
			return err
		}) {
			return nil
		}
		for index, group := range page.Groups {
			if !strings.HasPrefix(group.PartitionKey, l.prefix) {
				continue
			}
			scanned := scannedGroup{interval: pageInterval, Key: group.PartitionKey, IsComplete: index > 0 && index < len(page.Groups)-1}
			for _, message := range group.Items {
				found := convertExpiringItem(client.ConvertItem(message))
				shared, _ := l.scannedValues.LoadOrStore(xxh3.Hash128(found.Value), slices.Clone(found.Value))
				found.Value = shared.([]byte)
				scanned.Items = append(scanned.Items, found)
			}
			scan.Groups = append(scan.Groups, scanned)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			request.Segment++
		}
	}
	scan.End = readMonotonicClock()
	return scan
}

// mapItems returns the items of each partition key, in the order of their arrival.
func (s *tableScan) mapItems() map[string][]item {
	itemsByKey := map[string][]item{}
	for _, group := range s.Groups {
		for _, found := range group.Items {
			itemsByKey[group.Key] = append(itemsByKey[group.Key], found.item)
		}
	}
	return itemsByKey
}

// countLifecycleEvents adds to counts what shows that the round has reached each feature.
func countLifecycleEvents(recorded *roundRecord, counts map[string]int, depth int) {
	for _, backup := range recorded.Backups {
		if counts["backups"]++; backup.Restored != nil {
			counts[fmt.Sprint("restores at depth ", depth)]++
			countLifecycleEvents(backup.Restored, counts, depth+1)
		}
	}
	for _, key := range recorded.ExpiringKeys {
		for _, current := range key.Operations {
			counts[current.Kind]++
		}
	}
	counts["table scans"] += len(recorded.TableScans)
	counts["splits"] += len(recorded.Splits)
	if splits := recorded.AutomaticSplits; splits != nil {
		counts["partitions gained"] += len(splits.IndexLists[len(splits.IndexLists)-1]) - len(splits.IndexLists[0])
	}
	counts["pauses"] += len(recorded.Pauses)
}
