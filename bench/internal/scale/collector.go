package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// collector observes one run.
type collector struct {
	cluster                               loadgen.Cluster
	title, listenAddress, outputDirectory string
	start                                 time.Time
	duration, uploadTimeout, reportWindow time.Duration
	generatorCount                        int
	faultTexts, managerAddresses          []string
	// stopped, if not nil, is closed if the load ends before duration.
	stopped <-chan struct{}
	// report is set by collectRun.
	report *Report
}

// NewCommand returns the root command of the scenario runner.
func NewCommand() *cobra.Command {
	command := &cobra.Command{Use: "scale", Short: "Run a scenario on a cluster of many machines", SilenceUsage: true}
	command.AddCommand(newPreloadCommand(), newLoadCommand(), newCollectCommand(), newLocalCommand())
	command.AddCommand(newObserveCommand(), newGenerateCommand(), newMachineCommand())
	for name := range trackingDescriptions {
		command.AddCommand(newTrackingCommand(name))
	}
	return command
}

func newCollectCommand() *cobra.Command {
	var c collector
	command := &cobra.Command{
		Use: "collect", Short: "Sample the cluster, merge the generators' results, check their histories and plot the run", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return c.collectRun(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	c.cluster.BindNativeFlags(flags)
	bindFaultFlag(flags, &c.faultTexts)
	flags.StringVar(&c.title, "title", "scenario", "title of the plot")
	flags.StringVar(&c.listenAddress, "listen", "127.0.0.1:7600", "address at which generators upload, without authentication")
	flags.StringVarP(&c.outputDirectory, "output-dir", "o", "results", "directory for report.json, timeline.svg and pictures of violations")
	flags.TimeVar(&c.start, "start-at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 time at which the measurement starts")
	flags.DurationVarP(&c.duration, "duration", "d", 10*time.Second, "length of the measurement")
	flags.DurationVar(&c.uploadTimeout, "upload-timeout", time.Minute, "time after the measurement in which generators may upload")
	flags.DurationVar(&c.reportWindow, "window", 10*time.Second, "length of each row of the printed time series")
	flags.IntVar(&c.generatorCount, "generators", 1, "number of generators")
	flags.StringSliceVar(&c.managerAddresses, "manager-http-addresses", nil, "plaintext HTTP addresses of the managers, whose CPU use is sampled")
	return command
}

func (c *collector) collectRun(ctx context.Context, output io.Writer) error {
	faults, err := parseFaults(c.faultTexts)
	if err != nil {
		return err
	}
	if c.start.IsZero() || c.duration <= 0 || c.reportWindow <= 0 || c.generatorCount < 0 {
		return fmt.Errorf("--start-at is required, --duration %v and --window %v must be positive, and --generators %d must not be negative",
			c.duration, c.reportWindow, c.generatorCount)
	}
	if err := os.MkdirAll(c.outputDirectory, 0o755); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.listenAddress)
	if err != nil {
		return err
	}
	merger := newRecordMerger(c.generatorCount, len(faults))
	routes := http.NewServeMux()
	routes.Handle("POST "+recordPath, merger)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: c.uploadTimeout}
	go func() { _ = server.Serve(listener) }() // If it fails, the report counts the missing generators.
	defer server.Close()

	m, victims, err := c.newMonitor(ctx, faults)
	if err != nil {
		return err
	}
	defer m.client.Close()
	m.runSamplers(ctx)
	duration := min(c.duration, time.Since(c.start).Truncate(time.Second)+time.Second)
	if err := merger.waitForRecords(ctx, c.uploadTimeout); err != nil {
		return err
	}
	merger.mutex.Lock()
	defer merger.mutex.Unlock()
	merger.history.Primaries = append(merger.history.Primaries, m.primaries...)
	report := &Report{
		Billing: merger.billing, Machines: merger.machines,
		Title: c.title, Duration: duration, Statuses: m.statuses, ManagerCPU: m.cpu, Result: merger.result, VerifiedKeyCount: merger.verifiedKeyCount,
		FailedGeneratorCount: merger.failureCount + max(c.generatorCount-merger.recordCount, 0), GeneratorFailures: merger.failures,
		Check: checker.Check(&merger.history, checker.Options{SkipLedger: true, PictureDirectory: c.outputDirectory}),
	}
	c.report = report
	report.analyzeFaults(faults, victims, merger.affected)
	return errors.Join(report.writeText(output, c.reportWindow), report.writeFiles(c.outputDirectory), report.checkRun())
}

// newMonitor also returns the names of the nodes that each fault stops.
func (c *collector) newMonitor(ctx context.Context, faults []Fault) (*monitor, [][]string, error) {
	native, err := c.cluster.NewClient()
	if err != nil {
		return nil, nil, err
	}
	m := &monitor{client: native, start: c.start, end: c.start.Add(c.duration), managerAddresses: c.managerAddresses, quorumSampleTime: math.MaxInt64}
	m.stopped = c.stopped
	if len(faults) > 1 && len(faults[1].Victims) > 0 {
		m.quorumSampleTime = faults[1].After
	}
	victims, err := resolveVictims(ctx, native, faults)
	if err != nil {
		return nil, nil, errors.Join(err, native.Close())
	}
	if len(faults) > 0 {
		m.faultTime = faults[0].After
		for _, name := range victims[0] {
			m.victims = append(m.victims, id.HashNodeName(name))
		}
	}
	tables, err := native.GetAdmin().ListTables(ctx, &keelsonv1.ListTablesRequest{})
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("list the tables: %w", err), native.Close())
	}
	for _, table := range tables.GetTables() {
		m.tables = append(m.tables, table.GetName())
	}
	return m, victims, nil
}
