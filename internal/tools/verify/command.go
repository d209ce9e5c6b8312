package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	clientCount = 2
	// progressInterval is the period of the progress lines and of the routing samples.
	progressInterval = time.Second
	// maxValueBytes is the API's limit.
	maxValueBytes = 1 << 20
)

// Connection is the part of the command line that all client commands share.
type Connection struct {
	// NewClient returns a new client with connections of its own.
	NewClient func() (*client.Client, error)
	Table     string
	JSON      bool
	// Worker has the endpoints and the credentials for the worker that --workflows starts.
	Worker workflow.Config
}

type commandFlags struct {
	Options
	duration, finalTimeout       time.Duration
	billingPatterns, logPatterns []string
	savePath                     string
	check                        checker.Options
}

// NewCommand returns "keelson verify". It calls getConnection after the flags are parsed.
func NewCommand(getConnection func() Connection) *cobra.Command {
	var f commandFlags
	command := &cobra.Command{
		Use:   "verify [HISTORY_FILE...]",
		Short: "Record a load and check its history",
		Long: `Run a load on new keys that start with "keelson.verify-", read them back, and check the history: linearizability of each
partition key, real-time order in each partition, durability, one primary per configuration number, workflow steps and the
billing ledger. Inject faults while it runs. The keys stay in the table, so prefer a table of its own.

--workflows runs a worker in this process, for a workflow type and a sink whose names belong to this run alone.

With arguments, run no load, and check the merged histories that --save wrote. The exit status is not 0 after a violation
or a timeout of the checker.`,
		Example: `  keelson verify --duration 1m
  keelson verify --workflows 8 --save history.jsonl.gz
  keelson verify first.jsonl.gz second.jsonl.gz --node-logs 'logs/node-*.log'`,
		RunE: func(command *cobra.Command, paths []string) error {
			return f.runCommand(command, getConnection(), paths)
		},
	}
	flags := command.Flags()
	flags.DurationVarP(&f.duration, "duration", "d", 10*time.Second, "length of the load; SIGINT ends it early")
	flags.IntVar(&f.Rate, "rate", defaultRate, "highest number of operations per second")
	flags.IntVar(&f.KeyCount, "keys", defaultKeyCount, "partition keys in use at a time, each with 3 concurrent callers")
	flags.IntVar(&f.WorkflowCount, "workflows", 0, "workflows in use at a time; with TLS they need the role worker")
	flags.IntVar(&f.ValueBytes, "value-size", defaultValueBytes, "size of each value in bytes")
	flags.DurationVar(&f.OperationTimeout, "timeout", defaultOperationTimeout, "timeout of one call")
	flags.DurationVar(&f.finalTimeout, "final-timeout", 2*time.Minute, "time for the final reads and the last deliveries")
	flags.Uint64Var(&f.Seed, "seed", 0, "seed of the operation mix (default: a new one)")
	flags.StringSliceVar(&f.billingPatterns, "billing-files", nil, "patterns of billing files, for a HISTORY_FILE that has no deliveries")
	flags.StringSliceVar(&f.logPatterns, "node-logs", nil, "patterns of JSON node logs at the debug level, each named NODE.log")
	flags.StringVar(&f.savePath, "save", "", "file that receives the history")
	flags.StringVar(&f.check.PictureDirectory, "pictures", "keelson-violations", "directory for the pictures of violations")
	flags.DurationVar(&f.check.KeyTimeout, "check-timeout", time.Minute, "timeout of the check of one partition key")
	return command
}

func (f *commandFlags) validateFields() error {
	switch {
	case f.Rate < 1 || f.KeyCount < 1 || f.WorkflowCount < 0:
		return fmt.Errorf("--rate %d and --keys %d must be positive, and --workflows %d must not be negative", f.Rate, f.KeyCount, f.WorkflowCount)
	case f.ValueBytes < 1 || f.ValueBytes > maxValueBytes:
		return fmt.Errorf("--value-size %d is outside the range 1 to %d", f.ValueBytes, maxValueBytes)
	case min(f.duration, f.OperationTimeout, f.finalTimeout, f.check.KeyTimeout) <= 0:
		return errors.New("--duration, --timeout, --final-timeout and --check-timeout must be positive")
	}
	for _, pattern := range append(f.billingPatterns, f.logPatterns...) {
		if paths, err := filepath.Glob(pattern); len(paths) == 0 {
			return errors.Join(fmt.Errorf("no file matches %q", pattern), err)
		}
	}
	return nil
}

func (f *commandFlags) runCommand(command *cobra.Command, connection Connection, paths []string) error {
	if err := f.validateFields(); err != nil {
		return err
	}
	var history *checker.History
	var err error
	if len(paths) > 0 {
		history, err = f.loadHistory(paths)
	} else {
		history, err = f.recordHistory(command, connection)
	}
	if history == nil {
		return err
	}
	primaries, logErr := ReadPrimaries(f.logPatterns...)
	history.Primaries = append(history.Primaries, primaries...)
	if f.savePath != "" {
		err = errors.Join(err, history.Save(f.savePath))
	}
	f.check.SkipLedger = len(paths) > 0 && len(f.billingPatterns) == 0 && len(history.Deliveries) == 0
	report := checker.Check(history, f.check)
	summary := Summarize(history.Operations)
	if summary.ResultCount == 0 {
		err = errors.Join(err, errors.New("no operation succeeded, so the history proves nothing"))
	}
	if connection.JSON {
		err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(struct {
			*checker.Report
			Summary
			LedgerChecked bool `json:"ledger_checked"`
		}{report, summary, !f.check.SkipLedger && report.WorkflowCount > 0}))
	} else {
		fmt.Fprintf(command.OutOrStdout(), "%v\n%v\n", summary, report)
		if f.check.SkipLedger && report.WorkflowCount > 0 {
			fmt.Fprintln(command.OutOrStdout(), "the billing ledger was not checked; set --billing-files")
		}
	}
	return errors.Join(err, logErr, report.Err())
}

func (f *commandFlags) loadHistory(paths []string) (*checker.History, error) {
	history, err := checker.Load(paths...)
	if err != nil {
		return nil, err
	}
	deliveries, err := ReadLedger(f.billingPatterns...)
	history.Deliveries = append(history.Deliveries, deliveries...)
	return history, err
}

// recordHistory returns a nil history if the load could not start.
func (f *commandFlags) recordHistory(command *cobra.Command, connection Connection) (*checker.History, error) {
	var native *client.Client
	var clients []Client
	for range clientCount {
		var err error
		native, err = connection.NewClient()
		if err != nil {
			return nil, err
		}
		defer native.Close()
		clients = append(clients, NewNativeClient(native))
	}
	table, _, err := FetchTable(command.Context(), native, connection.Table)
	if err != nil {
		return nil, err
	}
	if f.Seed == 0 {
		f.Seed = rand.Uint64()
	}
	// The worker outlives a SIGINT, for the final reads.
	workerContext, stopWorker := context.WithCancel(context.WithoutCancel(command.Context()))
	defer stopWorker()
	worker := newPrivateWorker()
	f.Namespace = worker.namespace
	var running errgroup.Group
	if f.WorkflowCount > 0 {
		connection.Worker.Tables = []string{table.Name}
		connection.Worker.Logger = slog.New(slog.DiscardHandler)
		running.Go(func() error {
			defer stopWorker()
			return worker.runWorker(workerContext, connection.Worker)
		})
	}
	load := StartLoad(clients, table, f.Options)
	primaries := f.monitorLoad(workerContext, command, load, native)
	ctx, cancel := context.WithTimeout(workerContext, f.finalTimeout)
	defer cancel()
	history, err := load.finishLoad(ctx, worker.listDeliveries, false)
	history.Primaries = primaries
	// Without this routing, the final reads have failed too.
	if final, _, fetchErr := FetchTable(ctx, native, table.Name); fetchErr == nil {
		final.AssignPartitions(history)
	}
	stopWorker()
	if workerErr := running.Wait(); workerErr != nil {
		return nil, fmt.Errorf("run the worker for --workflows: %w", workerErr)
	}
	return history, err
}

// monitorLoad prints progress until the load is due to end or the worker has failed, and returns the distinct primaries
// that the routing named.
func (f *commandFlags) monitorLoad(workerContext context.Context, command *cobra.Command, load *Load, native *client.Client) []checker.Primary {
	ctx, cancel := context.WithTimeout(command.Context(), f.duration)
	defer cancel()
	defer context.AfterFunc(workerContext, cancel)()
	type observation struct {
		partition id.Partition
		number    id.ConfigurationNumber
		node      id.Node
	}
	isKnown := map[observation]bool{}
	var primaries []checker.Primary
	for reportedCount := 0; ctx.Err() == nil; {
		interval, cancelInterval := context.WithTimeout(ctx, progressInterval)
		// The routing is unavailable during some faults, which costs only a sample.
		_, sample, _ := FetchTable(interval, native, load.table.Name)
		for _, primary := range sample {
			if key := (observation{primary.Partition, primary.Number, primary.Node}); !isKnown[key] {
				isKnown[key] = true
				primaries = append(primaries, primary)
			}
		}
		<-interval.Done()
		cancelInterval()
		load.mutex.Lock()
		finished := load.operations[reportedCount:]
		load.mutex.Unlock()
		reportedCount += len(finished)
		fmt.Fprintf(command.ErrOrStderr(), "%5v  %v\n", load.GetTime().Round(time.Second), Summarize(finished))
	}
	return primaries
}
