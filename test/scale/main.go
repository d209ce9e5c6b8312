// Command scale runs hundreds of node processes on one machine. It times the creation of the tables, a silent rack loss
// with and without the manager leader, and a cold start, measures idle processes, and checks the history of a load.
//
//	go run ./test/scale -nodes 600 -racks 15 -partitions 40000 -workflows 2000000
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

const (
	phaseTimeout = time.Minute
	pollInterval = 20 * time.Millisecond
	// lowPriority is the niceness of all but the manager members, which have machines of their own in production. At
	// equal priority, the leader would get one share of the CPU in hundreds.
	lowPriority          = "10"
	workflowCallsPerNode = 32
	// loadedTable has 3 replicas and holds the checked load. workflowTable has 5.
	loadedTable   = "replicas-3"
	workflowTable = "replicas-5"
)

type options struct {
	nodeCount, rackCount, partitionCount, workflowCount int
	threadCount, rackLossCount                          int
	idleDuration                                        time.Duration
	verbose                                             bool
	binary, directory                                   string
}

type scenario struct {
	options
	cluster *devcluster.Cluster
	// admin calls a node of the last rack, which is never paused.
	admin keelsonv1connect.AdminServiceClient
}

func main() {
	var o options
	flag.IntVar(&o.nodeCount, "nodes", 100, "node processes")
	flag.IntVar(&o.rackCount, "racks", 15, "racks")
	flag.IntVar(&o.partitionCount, "partitions", 6667, "partitions: 1/8 with 3 replicas, 2/8 with 4, 5/8 with 5")
	flag.IntVar(&o.workflowCount, "workflows", 0, "workflows to create before the idle measurement")
	flag.IntVar(&o.threadCount, "threads", 1, "GOMAXPROCS of each node")
	flag.IntVar(&o.rackLossCount, "rack-losses", 3, "rack losses without the manager leader; as many follow with it")
	flag.DurationVar(&o.idleDuration, "idle", 10*time.Second, "length of the idle measurement")
	flag.StringVar(&o.binary, "binary", "", "keelson executable (default: a new build)")
	flag.StringVar(&o.directory, "directory", "", "empty directory for data and logs, which is kept (default: a temporary one)")
	flag.BoolVar(&o.verbose, "v", false, "print the status every second of a wait")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runScenario(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "scale:", err)
		os.Exit(1)
	}
}

func runScenario(ctx context.Context, o options) (err error) {
	if o.directory == "" {
		if o.directory, err = os.MkdirTemp("", "keelson-scale-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(o.directory)) }()
	}
	if o.binary == "" {
		if o.binary, err = devcluster.BuildBinary(ctx, o.directory); err != nil {
			return err
		}
	}
	s, start := &scenario{options: o}, time.Now()
	s.cluster, err = devcluster.Start(devcluster.Options{
		Shape:  devcluster.Shape{NodeCount: o.nodeCount, RackCount: o.rackCount, PartitionCount: 1},
		Binary: o.binary, Directory: o.directory,
		Configure: func(spec *devcluster.Spec) {
			if spec.Role == devcluster.RoleNode {
				spec.Environment = append(spec.Environment, "GOMAXPROCS="+strconv.Itoa(o.threadCount))
				spec.Prefix = []string{"nice", "-n", lowPriority}
			}
		},
	})
	if err != nil {
		return err
	}
	defer s.cluster.Close()
	if err := s.cluster.InitCluster(ctx); err != nil {
		return err
	}
	s.admin = keelsonv1connect.NewAdminServiceClient(&http.Client{Transport: &http.Transport{}}, "http://"+s.getAdminNode().HTTPAddress)
	if err := s.waitUntilHealthy(ctx, 1); err != nil {
		return err
	}
	printResult("%d nodes started and registered in %v", o.nodeCount, measureSince(start))
	for _, runPhase := range []func(context.Context) error{s.createTables, s.createWorkflows, s.measureIdle, s.runFaults, s.measureIdle} {
		if err := errors.Join(s.cluster.WriteClusterFile(), runPhase(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func printResult(format string, arguments ...any) {
	fmt.Printf("%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func measureSince(start time.Time) time.Duration { return time.Since(start).Round(time.Millisecond) }

func (s *scenario) getAdminNode() *devcluster.Process {
	return s.cluster.ListProcesses(devcluster.RoleNode)[s.rackCount-1]
}

func (s *scenario) waitForStatus(ctx context.Context, isExpected func(*keelsonv1.GetStatusResponse) bool) (*keelsonv1.GetStatusResponse, error) {
	printTime := time.Now()
	for deadline := time.Now().Add(phaseTimeout); ; time.Sleep(pollInterval) {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		status, err := s.admin.GetStatus(attempt, &keelsonv1.GetStatusRequest{})
		cancel()
		if err == nil && isExpected(status) {
			return status, nil
		}
		if s.verbose && time.Since(printTime) >= time.Second {
			printTime = time.Now()
			printResult("  %d without primary, %d reconfigurations active, %d done, %d nodes down; error: %v", status.GetPartitionsWithoutPrimary(),
				status.GetReconfigurationsActive(), status.GetReconfigurationsTotal(), status.GetNodesDown(), err)
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, errors.Join(fmt.Errorf("the status after %v is {%v}", phaseTimeout, status), err)
		}
	}
}

func (s *scenario) waitUntilHealthy(ctx context.Context, partitionCount int) error {
	_, err := s.waitForStatus(ctx, func(status *keelsonv1.GetStatusResponse) bool {
		return int(status.PartitionCount) == partitionCount && status.NodesDown+status.PartitionsWithoutPrimary+status.PartitionsUnderReplicated == 0
	})
	return err
}

func (s *scenario) createTables(ctx context.Context) error {
	cpuBefore := s.sumCPUTimes()
	start, counts := time.Now(), []int{s.partitionCount / 8, s.partitionCount / 4}
	for index, count := range append(counts, s.partitionCount-counts[0]-counts[1]) {
		request := &keelsonv1.CreateTableRequest{Name: fmt.Sprint("replicas-", 3+index), PartitionCount: uint32(count), ReplicaCount: uint32(3 + index)}
		if _, err := s.admin.CreateTable(ctx, request); err != nil {
			return err
		}
	}
	committed := measureSince(start)
	if err := s.waitUntilHealthy(ctx, s.partitionCount+1); err != nil {
		return err
	}
	printResult("%d partitions: committed after %v, all with a primary after %v; %v", s.partitionCount, committed, measureSince(start),
		s.describeCPUTimeSince(cpuBefore))
	return nil
}

func (s *scenario) createWorkflows(ctx context.Context) error {
	if s.workflowCount == 0 {
		return nil
	}
	start := time.Now()
	output, err := exec.CommandContext(ctx, "nice", "-n", lowPriority, s.binary, "bench", "--workload", "workflow", "--table", workflowTable, "--phases", "preload",
		"--keys", strconv.Itoa(s.workflowCount), "--concurrency", strconv.Itoa(workflowCallsPerNode*s.nodeCount), "--timeout", phaseTimeout.String(),
		"--endpoints", strings.Join(s.cluster.ListEndpoints(), ",")).CombinedOutput()
	if err != nil {
		return fmt.Errorf("create workflows: %w: %s", err, output)
	}
	printResult("%d workflows created in %v", s.workflowCount, measureSince(start))
	return nil
}
