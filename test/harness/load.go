package harness

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
)

const defaultWorkflowCount = 8

// Load is a recorded load on a cluster.
type Load struct {
	*verify.Load
	cluster   *Cluster
	tableName string
}

// StartLoad is StartTableLoad for the table "default".
func (c *Cluster) StartLoad(options verify.Options, clients ...verify.Client) *Load {
	c.t.Helper()
	return c.StartTableLoad("default", options, clients...)
}

// StartTableLoad starts a load and waits for its first writes. Without clients it uses two new Go clients. If the
// cluster has workers, a WorkflowCount of 0 means 8, and a negative one means none.
func (c *Cluster) StartTableLoad(tableName string, options verify.Options, clients ...verify.Client) *Load {
	c.t.Helper()
	table, _, err := verify.FetchTable(c.t.Context(), c.NewClient(), tableName)
	c.requireNoError(err)
	if options.WorkflowCount == 0 && len(c.ListWorkers()) > 0 {
		options.WorkflowCount = defaultWorkflowCount
	}
	options.WorkflowCount = max(options.WorkflowCount, 0)
	if options.Seed == 0 {
		options.Seed = c.Random.Uint64()
	}
	if len(clients) == 0 {
		clients = []verify.Client{c.NewLoadClient(nil), c.NewLoadClient(nil)}
	}
	load := &Load{verify.StartLoad(clients, table, options), c, tableName}
	c.t.Cleanup(load.Stop)
	c.Logf("start a load")
	load.WaitForProgress()
	return load
}

// WaitForProgress waits until every key and workflow of the load has acknowledged a write that started after this
// call, for at most RecoveryTimeout. With partitions, it waits only for the partitions with those indexes.
func (l *Load) WaitForProgress(partitions ...int) {
	l.cluster.t.Helper()
	since := l.GetTime()
	l.cluster.WaitUntil(RecoveryTimeout, "the load makes progress", func() error {
		stalled := slices.DeleteFunc(l.ListStalledPartitions(since), func(partition int) bool {
			return len(partitions) > 0 && !slices.Contains(partitions, partition)
		})
		if len(stalled) > 0 {
			return fmt.Errorf("partitions %v have a key or workflow without a new write", stalled)
		}
		return nil
	})
}

// Check stops the load, reads the final state, and fails the test on any violation. It returns the history.
func (l *Load) Check() *checker.History {
	c := l.cluster
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), RecoveryTimeout)
	defer cancel()
	history, finishErr := l.Finish(ctx, filepath.Join(c.Directory, "billing-*.jsonl"))
	if table, _, err := verify.FetchTable(ctx, c.NewClient(), l.tableName); err == nil {
		table.AssignPartitions(history)
	}
	var logErr error
	history.Primaries, logErr = verify.ReadPrimaries(filepath.Join(c.Directory, "node-*.log"))
	if logErr == nil && len(history.Primaries) == 0 {
		logErr = errors.New(`no node has logged "primary started"`)
	}
	report := checker.Check(history, checker.Options{PictureDirectory: filepath.Join(c.Directory, picturesDirectoryName)})
	c.Logf("%v; %v", report, verify.Summarize(history.Operations))
	if err := errors.Join(finishErr, logErr, report.Err()); err != nil {
		c.t.Fatalf("the history starts at %s: %v", l.GetOrigin().Format("15:04:05.000"),
			errors.Join(err, history.Save(filepath.Join(c.Directory, "history.jsonl.gz"))))
	}
	return history
}
