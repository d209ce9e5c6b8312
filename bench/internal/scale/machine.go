package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

// Offsets from --base-port. A server's HTTP port follows its native one.
const (
	managerPortOffset   = 0
	nodePortOffset      = 2
	collectorPortOffset = 4
	echoPortOffset      = 5
)

const (
	minRackCount = 5
	// One in workerStride nodes' machines runs workers. It is prime, so that they are in all racks.
	workerStride = 7
)

// machine is one machine's part of a run on many. All machines get the same flags except for --host. Each starts its
// own servers, generates its share of the load, and injects its own faults. They synchronize in passBarrier.
type machine struct {
	host, collectorHost, runName                      string
	nodeHosts, managerHosts, phaseNames, nodeFlags    []string
	binary, upgradeBinary, directory, outputDirectory string
	basePort, rackCount, splitWorkflowCount           int
	// These counts are for each node.
	partitionCount, shipmentCount, workflowCount, rate int
	rampRates, echoRates                               []int
	warmup, steadyDuration, phaseTimeout               time.Duration

	output io.Writer
	// nodeIndex is -1 on a machine without a node.
	nodeIndex int
	// node and manager are nil on a machine without that role.
	node, manager *devcluster.Process
	client        *client.Client
	ledger        memoryLedger
	// lostHosts, on the collector, are the nodes that have missed the latest barrier.
	lostHosts []string
	// epoch is the time from which shipments arrive.
	epoch time.Time
}

func newMachineCommand() *cobra.Command {
	var m machine
	command := &cobra.Command{
		Use: "machine", Short: "Run this machine's servers, load and faults in a sequence of phases on many machines", Args: cobra.NoArgs,
		Long: "Run it on every machine, with the same flags except for --host. The collector prints the report of each phase. " +
			"The servers have no TLS, so use a private network. The phase split needs CAP_NET_ADMIN.",
		RunE: func(command *cobra.Command, _ []string) error {
			m.output = command.OutOrStdout()
			return m.runPhases(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&m.host, "host", "", "this machine, as the other flags name it")
	flags.StringSliceVar(&m.nodeHosts, "nodes", nil, "hosts with a node and a generator; node i is in rack i modulo --racks")
	flags.StringSliceVar(&m.managerHosts, "managers", nil, "hosts with a manager member, which may be among --nodes")
	flags.StringVar(&m.collectorHost, "collector", "", "host that collects the results, which may be among the others")
	flags.StringVar(&m.runName, "run", "", "name that no earlier run on --directory has had")
	flags.StringVar(&m.binary, "keelson", "", "keelson executable")
	flags.StringVar(&m.directory, "directory", "", "directory of the servers' data, which a later run can reopen")
	for _, name := range []string{"host", "nodes", "managers", "collector", "run", "keelson", "directory"} {
		command.MarkFlagsOneRequired(name)
	}
	flags.StringVar(&m.upgradeBinary, "upgrade-keelson", "", "executable of the nodes after the phase upgrade (default: --keelson)")
	flags.StringVarP(&m.outputDirectory, "output-dir", "o", "results", "directory for the servers' logs and the reports")
	flags.StringSliceVar(&m.phaseNames, "phases", []string{"echo", "ramp", "steady", "rack-loss", "leader-loss", "upgrade", "split", "repair", "overload", readBackPhase},
		"phases that follow the preload, in their order")
	flags.StringArrayVar(&m.nodeFlags, "node-flag", nil, "further argument of each node (repeatable)")
	flags.IntVar(&m.basePort, "base-port", 7400, "first of six ports")
	flags.IntVar(&m.rackCount, "racks", 25, "racks")
	flags.IntVar(&m.partitionCount, "partitions-per-node", 100, "60% of the partitions have 3 replicas and the load, 20% have 4, and 20% have 5")
	flags.IntVar(&m.shipmentCount, "shipments-per-node", 160_000, "preloaded shipments; 75,000 occupy 1 GB")
	flags.IntVar(&m.workflowCount, "workflows-per-node", 5000, "preloaded workflows")
	flags.IntVar(&m.rate, "rate-per-node", 1400, "operations/s, unless the phase ramp holds only a lower rate; workflow steps add 1%")
	flags.IntSliceVar(&m.rampRates, "ramp-rates", []int{400, 700, 1000, 1400, 1750, 2200}, "operations/s for each node in the phase ramp")
	flags.IntSliceVar(&m.echoRates, "echo-rates", []int{1400, 2800}, "calls/s for each node in the phase echo")
	flags.IntVar(&m.splitWorkflowCount, "split-workflows", 30_000, "workflows that both sides start during the phase split")
	flags.DurationVar(&m.warmup, "warmup", 10*time.Second, "load before each phase")
	flags.DurationVar(&m.steadyDuration, "steady-duration", 5*time.Minute, "length of the phase steady")
	flags.DurationVar(&m.phaseTimeout, "phase-timeout", 20*time.Minute, "limit of the preload, the upgrade and the repair, each")
	return command
}

func (m *machine) validateFlags() error {
	for index, name := range m.phaseNames {
		if machinePhases[name] == nil && name != readBackPhase {
			return fmt.Errorf("--phases has the unknown phase %q", name)
		} else if slices.Contains(faultPhases, name) && slices.Contains(m.phaseNames[:index], "repair") {
			return fmt.Errorf("%s cannot follow repair in --phases, because repair removes nodes", name)
		}
	}
	switch {
	case !m.isCollector() && !slices.Contains(slices.Concat(m.nodeHosts, m.managerHosts), m.host):
		return fmt.Errorf("--host %q is in none of --nodes, --managers and --collector", m.host)
	case m.rackCount < max(minRackCount, len(m.managerHosts)+1) || m.rackCount > len(m.nodeHosts):
		return fmt.Errorf("--racks %d must exceed the number of --managers, and be from %d to the number of --nodes", m.rackCount, minRackCount)
	case min(m.partitionCount, m.shipmentCount, m.workflowCount, m.rate, m.splitWorkflowCount, len(m.rampRates), len(m.echoRates)) < 1:
		return errors.New("the counts and rates must be positive")
	}
	return nil
}

func (m *machine) isCollector() bool { return m.host == m.collectorHost }

func (m *machine) formatAddresses(portOffset int, hosts ...string) (addresses []string) {
	for _, host := range hosts {
		addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(m.basePort+portOffset)))
	}
	return addresses
}

// listEndpoints returns nodes in three racks, which differ among the machines.
func (m *machine) listEndpoints() []string {
	const count = 3
	first := min(max(m.nodeIndex, 0), len(m.nodeHosts)-count)
	return m.formatAddresses(nodePortOffset, m.nodeHosts[first:first+count]...)
}

// findRack returns -1 for a host without a node.
func (m *machine) findRack(host string) int { return slices.Index(m.nodeHosts, host) % m.rackCount }

func (m *machine) listRack(rack int) (hosts []string) {
	for index := rack; index < len(m.nodeHosts); index += m.rackCount {
		hosts = append(hosts, m.nodeHosts[index])
	}
	return hosts
}

func (m *machine) newServer(role string, portOffset int, flags ...string) *devcluster.Process {
	return &devcluster.Process{Name: role, LogPath: filepath.Join(m.outputDirectory, role+".log"), Argv: append([]string{
		m.binary, role, "--insecure", "--data-dir", filepath.Join(m.directory, role),
		"--listen", m.formatAddresses(portOffset, m.host)[0], "--http-listen", m.formatAddresses(portOffset+1, m.host)[0],
		"--managers", strings.Join(m.formatAddresses(managerPortOffset, m.managerHosts...), ","),
	}, flags...)}
}

func (m *machine) newUsageSampler() *usageSampler {
	return &usageSampler{
		host: m.host, node: m.node, metricsAddress: m.formatAddresses(nodePortOffset+1, m.host)[0], dataDirectory: filepath.Join(m.directory, "node"),
	}
}

func (m *machine) configureServers() (servers []*devcluster.Process) {
	if slices.Contains(m.managerHosts, m.host) {
		m.manager = m.newServer("manager", managerPortOffset, "--partitions", "0")
		servers = append(servers, m.manager)
	}
	if m.nodeIndex >= 0 {
		flags := []string{"--name", m.host, "--rack", fmt.Sprint("rack-", m.findRack(m.host))}
		m.node = m.newServer("node", nodePortOffset, append(flags, m.nodeFlags...)...)
		servers = append(servers, m.node)
	}
	return servers
}

// runPhases continues after a failed phase, because the start of a large cluster costs more than a phase.
func (m *machine) runPhases(ctx context.Context) (err error) {
	if err := m.validateFlags(); err != nil {
		return err
	}
	if err := os.MkdirAll(m.outputDirectory, 0o755); err != nil {
		return err
	}
	m.nodeIndex = slices.Index(m.nodeHosts, m.host)
	m.upgradeBinary = cmp.Or(m.upgradeBinary, m.binary)
	for _, server := range m.configureServers() {
		if err := server.Start(); err != nil {
			return err
		}
		defer server.Kill()
	}
	listener, err := net.Listen("tcp", m.formatAddresses(echoPortOffset, m.host)[0])
	if err != nil {
		return err
	}
	defer listener.Close()
	go serveEcho(listener)
	if m.client, err = client.New(m.listEndpoints()); err != nil {
		return err
	}
	defer m.client.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := m.prepareData(ctx); err != nil {
		return err
	}
	for index, name := range m.phaseNames {
		if phaseErr := m.runNamedPhase(ctx, index, name); phaseErr != nil {
			logProgress("phase %s failed: %v", name, phaseErr)
			err = errors.Join(err, fmt.Errorf("phase %s: %w", name, phaseErr))
		}
	}
	// The servers must run until every machine has passed the last barrier.
	end, barrierErr := m.passBarrier(ctx, "end", readyTimeout, nil)
	wait.SleepUntil(ctx, end.Start)
	return errors.Join(err, barrierErr)
}

func (m *machine) runNamedPhase(ctx context.Context, index int, name string) error {
	title := fmt.Sprintf("%d-%s", index+1, name)
	if name == readBackPhase {
		return m.readBackPreload(ctx, title)
	}
	return m.runPhase(ctx, title, machinePhases[name](m))
}
