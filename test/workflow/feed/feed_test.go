// Package feed_test checks the change feed on real processes, through the command line.
package feed_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct {
	*harness.Cluster
	t          *testing.T
	store      *client.Client
	outputPath string
}

func startFixture(t *testing.T) fixture { return startFixtureWithOptions(t, harness.Options{}) }

func startFixtureWithOptions(t *testing.T, options harness.Options) fixture {
	t.Parallel()
	options.Shape = devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 4}
	cluster := harness.Start(t, options)
	f := fixture{cluster, t, cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout)), filepath.Join(t.TempDir(), "changes")}
	f.runCommand("subscription", "create", "search")
	return f
}

func (f fixture) tryCommand(arguments ...string) (string, error) {
	return f.RunCommand(f.t.Context(), append(arguments, "--timeout", harness.RecoveryTimeout.String())...)
}

func (f fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.tryCommand(arguments...)
	testutil.RequireNoError(f.t, err)
	return output
}

func (f fixture) requireFailure(text string, arguments ...string) {
	f.t.Helper()
	if _, err := f.tryCommand(arguments...); err == nil || !strings.Contains(err.Error(), text) {
		f.t.Fatalf("keelson %q returned %v, expected an error with %q", arguments, err, text)
	}
}

// startTail appends to the fixture's output, until stop has sent signal.
func (f fixture) startTail(flags ...string) (stop func(signal os.Signal) error) {
	output, err := os.OpenFile(f.outputPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(f.t, err)
	defer output.Close()
	command := exec.CommandContext(f.t.Context(), harness.GetBinary(), "subscription", "tail", "search", "--timeout", harness.RecoveryTimeout.String())
	command.Args = append(command.Args, flags...)
	command.Env = append(command.Environ(), "KEELSON_ENDPOINTS="+strings.Join(f.ListEndpoints(), ","))
	command.Stdout = output
	testutil.RequireNoError(f.t, command.Start())
	return func(signal os.Signal) error { return errors.Join(command.Process.Signal(signal), command.Wait()) }
}

type changeLine struct {
	PartitionKey string `json:"partition_key"`
	Version      json.Number
	Mutations    []struct{ Value string }
}

// readFirstDeliveries returns the values of each key without duplicates. It skips a line that is incomplete.
func (f fixture) readFirstDeliveries() map[string][]string {
	content, err := os.ReadFile(f.outputPath)
	testutil.RequireNoError(f.t, err)
	values, versions := map[string][]string{}, map[string]int64{}
	for line := range bytes.Lines(content) {
		var change changeLine
		if !bytes.HasSuffix(line, []byte("\n")) {
			break
		}
		testutil.RequireNoError(f.t, json.Unmarshal(line, &change))
		version, err := change.Version.Int64()
		if testutil.RequireNoError(f.t, err); version > versions[change.PartitionKey] {
			versions[change.PartitionKey] = version
			for _, mutation := range change.Mutations {
				values[change.PartitionKey] = append(values[change.PartitionKey], mutation.Value)
			}
		}
	}
	return values
}

const keyCount, roundIncrementCount = 16, 25

func (f fixture) incrementCounters() {
	var group errgroup.Group
	for index := range keyCount {
		group.Go(func() error {
			for range roundIncrementCount {
				write := client.Write{PartitionKey: fmt.Sprint("key-", index), Mutations: []client.Mutation{client.Increment("", 1)}}
				if _, err := f.store.Write(f.t.Context(), write); err != nil {
					return err
				}
			}
			return nil
		})
	}
	testutil.RequireNoError(f.t, group.Wait())
}

func (f fixture) waitForCounters(roundCount int) {
	var expected []string
	for value := range roundCount * roundIncrementCount {
		expected = append(expected, strconv.Itoa(value+1))
	}
	f.WaitUntil(harness.RecoveryTimeout, "each increment is delivered in order", func() error {
		values := f.readFirstDeliveries()
		for index := range keyCount {
			if key := fmt.Sprint("key-", index); !slices.Equal(values[key], expected) {
				return fmt.Errorf("%s has the values %v, expected 1 to %d", key, values[key], len(expected))
			}
		}
		return nil
	})
}

func TestTailMissesNothingAcrossSplitsAndFailures(t *testing.T) {
	f := startFixture(t)
	stop := f.startTail()
	f.incrementCounters()
	f.waitForCounters(1)
	testutil.RequireNoError(t, stop(os.Interrupt))

	f.incrementCounters()
	f.WaitUntil(harness.RecoveryTimeout, "a node shows the lag", func() error {
		if lag, err := f.FindPrimary(1).ReadMetric("keelson_feed_lag_seconds"); err != nil || lag == 0 {
			return errors.Join(err, errors.New("keelson_feed_lag_seconds is 0"))
		}
		return nil
	})
	large := bytes.Repeat([]byte("x"), 1<<20-16)
	_, err := f.store.Write(t.Context(), client.Write{PartitionKey: "large", Mutations: []client.Mutation{
		client.Put("a", large), client.Put("b", large), client.Put("c", large), client.Put("d", large),
	}})
	testutil.RequireNoError(t, err)
	// Partition 4 is a child of partition 0.
	f.runCommand("partition", "split", "0")
	f.runCommand("partition", "split", "4")
	f.Restart(f.ListNodes()...)
	stop = f.startTail()
	f.incrementCounters()
	f.Kill(f.FindPrimary(1))
	f.incrementCounters()
	f.waitForCounters(4)
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the largest write is delivered", func() bool { return len(f.readFirstDeliveries()["large"]) == 4 })
	testutil.RequireNoError(t, stop(os.Interrupt))
}

func TestRestoredTableHasNoSubscriptionAndNoBacklog(t *testing.T) {
	f := startFixture(t)
	f.runCommand("put", "old", "", "deleted-before-the-backup")
	f.runCommand("delete", "old", "")
	directory := t.TempDir()
	f.runCommand("backup", "create", "file://"+directory)
	f.runCommand("table", "drop", "default", "--yes")
	f.runCommand("backup", "restore", "file://"+directory)
	testutil.RequireValue(t, "the subscriptions", f.runCommand("subscription", "list", "--json"), "{\"subscriptions\":[]}\n")
	f.runCommand("subscription", "create", "search")
	stop := f.startTail()
	f.incrementCounters()
	f.waitForCounters(1)
	testutil.RequireNoError(t, stop(os.Interrupt))
	testutil.RequireValue(t, "the changes of the original", len(f.readFirstDeliveries()["old"]), 0)
}

func TestTailFailsOnceItsSubscriptionIsDeleted(t *testing.T) {
	f := startFixture(t)
	for round, deletion := range [][]string{{"subscription", "delete", "search", "--yes"}, {"table", "drop", "default", "--yes"}} {
		f.runCommand("subscription", "create", "search")
		stop, key := f.startTail(), fmt.Sprint("key-", round)
		f.runCommand("put", key, "", "value")
		testutil.WaitUntil(t, harness.RecoveryTimeout, "the change is printed", func() bool { return len(f.readFirstDeliveries()[key]) > 0 })
		f.runCommand(deletion...)
		result := make(chan error, 1)
		go func() { result <- stop(syscall.Signal(0)) }() // Signal 0 only makes stop wait.
		select {
		case err := <-result:
			if err == nil {
				t.Fatalf("tail has succeeded after keelson %q, expected an error", deletion)
			}
		case <-time.After(harness.RecoveryTimeout):
			t.Fatalf("tail still runs after keelson %q", deletion)
		}
	}
}

func TestTailFindsSubscriptionThatItsEndpointHasMissed(t *testing.T) {
	f := startFixtureWithOptions(t, harness.Options{NetworkFaults: true})
	f.runCommand("subscription", "delete", "search", "--yes")
	isolated := f.ListNodes()[0]
	f.Isolate(isolated)
	f.runCommand("subscription", "create", "search")
	stop := f.startTail("--endpoints", isolated.Address)
	f.runCommand("put", "key", "", "value")
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the change is printed", func() bool { return len(f.readFirstDeliveries()["key"]) > 0 })
	testutil.RequireNoError(t, stop(os.Interrupt))
}

func TestGapFailsTailAndShowsInStatus(t *testing.T) {
	f := startFixture(t)
	f.requireFailure(`no subscription "absent"`, "subscription", "tail", "absent")
	f.requireFailure("must have 1 to 64 letters", "subscription", "create", "a b")
	for index := range 7 {
		f.runCommand("subscription", "create", fmt.Sprint(strings.Repeat("n", 63), index))
	}
	f.requireFailure("limit of 8 subscriptions", "subscription", "create", "ninth")
	f.runCommand("table", "set", "default", "--feed-retention", "1s")
	f.runCommand("put", "key", "", "lost")
	f.WaitUntil(harness.RecoveryTimeout, "the status shows the gap", func() error {
		if output, _ := f.tryCommand("status"); !strings.Contains(output, `Subscription "search" of table "default" has lost changes`) &&
			!strings.Contains(output, `"feed_gap"`) {
			return fmt.Errorf("the status is %s", output)
		}
		return nil
	})
	f.requireFailure("has lost changes: a change was not acknowledged within the feed_retention of 1s", "subscription", "tail", "search")
	f.runCommand("subscription", "delete", "search", "--yes")
	f.requireFailure(`no subscription "search"`, "subscription", "delete", "search", "--yes")
}
