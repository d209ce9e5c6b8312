package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

const (
	devReadyTimeout = 2 * time.Minute
	devStopTimeout  = 2 * time.Second
)

func newDevCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a development cluster on loopback",
		Long: `Run managers, nodes and example workers on loopback, one process each, until SIGINT or SIGTERM.

Once every partition of the table "default" has a primary, DIR/cluster.json lists the processes. A process that dies is
not restarted: run its argv from that file. An existing DIR is reopened with its data and its counts.`,
		Example: `  keelson dev
  keelson dev --nodes 15 --partitions 1000 --data-dir /tmp/keelson --base-port 8400`,
		Args: requireArguments,
	}
	var options devcluster.Options
	shapeFlags := []struct {
		name         string
		get          func(*devcluster.Shape) *int
		defaultValue int
		usage        string
	}{
		{"nodes", func(s *devcluster.Shape) *int { return &s.NodeCount }, 5, "number of nodes"},
		{"racks", func(s *devcluster.Shape) *int { return &s.RackCount }, 5, "number of racks"},
		{"zones", func(s *devcluster.Shape) *int { return &s.ZoneCount }, 0, "number of zones (0: none)"},
		{"managers", func(s *devcluster.Shape) *int { return &s.ManagerCount }, 3, "number of manager members"},
		{"workers", func(s *devcluster.Shape) *int { return &s.WorkerCount }, 2, "number of example workers"},
		{"partitions", func(s *devcluster.Shape) *int { return &s.PartitionCount }, 64, `partition count of the table "default"`},
		{"replicas", func(s *devcluster.Shape) *int { return &s.ReplicaCount }, 3, `replica count of the table "default"`},
		{"base-port", func(s *devcluster.Shape) *int { return &s.BasePort }, defaultBasePort, "first port; nodes start 10 higher (0: any free ports)"},
	}
	for _, flag := range shapeFlags {
		command.Flags().IntVar(flag.get(&options.Shape), flag.name, flag.defaultValue, flag.usage)
	}
	command.Flags().StringVar(&options.Directory, "data-dir", "keelson-data", "directory for data, logs and cluster.json")
	command.RunE = func(command *cobra.Command, _ []string) error {
		stored, found, err := devcluster.ReadShape(options.Directory)
		if err != nil {
			return err
		}
		for _, flag := range shapeFlags {
			if found && !command.Flags().Changed(flag.name) {
				*flag.get(&options.Shape) = *flag.get(&stored)
			}
		}
		if err := options.Validate(); err != nil {
			return usageError{err}
		}
		return runDevCluster(command, options, connection.newOutput(command))
	}
	return command
}

func runDevCluster(command *cobra.Command, options devcluster.Options, output output) error {
	var err error
	options.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	options.Configure = func(spec *devcluster.Spec) {
		if spec.Role == devcluster.RoleManager {
			// All nodes share one clock, which a development machine need not synchronize, and may switch off for days.
			spec.Flags = append(spec.Flags, "--clock-step-delay", "1s")
		}
	}
	options.OnExit = func(process *devcluster.Process, err error) {
		if err == nil {
			err = errors.New("exit status 0")
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s exited (%v); its log is %s\n", process.Name, err, process.LogPath)
	}
	startTime := time.Now()
	cluster, err := devcluster.Start(options)
	if err != nil {
		return err
	}
	readyContext, cancelReady := context.WithTimeout(command.Context(), devReadyTimeout)
	defer cancelReady()
	if err = cluster.WaitReady(readyContext); err == nil {
		err = printDevSummary(output, cluster, time.Since(startTime))
	}
	if err == nil {
		<-command.Context().Done()
	}
	if command.Context().Err() != nil {
		err = nil
	}
	stopContext, cancelStop := context.WithTimeout(context.Background(), devStopTimeout)
	defer cancelStop()
	return errors.Join(err, cluster.Stop(stopContext))
}

func printDevSummary(output output, cluster *devcluster.Cluster, elapsed time.Duration) error {
	endpoints := cluster.ListEndpoints()
	endpoints = endpoints[:min(len(endpoints), 3)]
	dashboardURL := "http://" + cluster.ListProcesses(devcluster.RoleNode)[0].HTTPAddress + "/"
	clusterFile := filepath.Join(cluster.GetDirectory(), devcluster.ClusterFileName)
	if output.json {
		return output.printJSON(map[string]any{"endpoints": endpoints, "dashboard": dashboardURL, "cluster_file": clusterFile})
	}
	return output.printRows([][]any{
		{fmt.Sprintf("Cluster ready in %.1f s. Ctrl-C stops it.", elapsed.Seconds())},
		{"  Endpoints", strings.Join(endpoints, ",")},
		{"  Dashboard", dashboardURL},
		{"  Processes", clusterFile},
	})
}
