package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const (
	benchmarkLarge    = "tracking-large"
	benchmarkCold     = "tracking-cold"
	benchmarkSteps    = "shipment-steps"
	benchmarkRepair   = "repair"
	benchmarkRackLoss = "rack-loss"

	trackingTable        = "default"
	trackingReplicaCount = 3
	trackingEventCount   = 20
	mebibyte             = 1 << 20
)

var trackingDescriptions = map[string]string{
	benchmarkLarge:    "Measure the tracking workload on data beyond memory",
	benchmarkCold:     "Measure the tracking workload, uniform over all shipments, on data beyond memory",
	benchmarkSteps:    "Measure the steps of workflows whose states exceed memory",
	benchmarkRepair:   "Measure the tracking workload while a silent rack is removed and its replicas are replaced",
	benchmarkRackLoss: "Measure the calls of the tracking workload that a silent rack affects",
}

const conditionalSuffix = "-conditional"

var workloadNames = []string{"large", "cold", "large" + conditionalSuffix, "cold" + conditionalSuffix}

// trackingBenchmark measures the tracking workload on data beyond memory, on a cluster that it starts on this machine
// or on a running one.
type trackingBenchmark struct {
	name, binary, directory, profilePath, faultRack string
	mongodBinary                                    string
	endpoints, nodeFlags, workloads                 []string

	nodeCount, nodeCoreCount, firstCore, partitionCount, basePort int
	cgroupMiB, memoryMiB                                          int64
	generatorCount, clientCount                                   int

	shipmentCount                      uint64
	eventsPerWrite, preloadConcurrency int
	shareIndex, shareCount             int
	loadShareIndex, loadShareCount     int
	overloadRate, inFlightCount        int
	rates                              []int
	warmup, duration, timeout          time.Duration
	isConditional, isPreloadOnly       bool
	isIsolated, hasTLS, omitsHistory   bool

	output                    io.Writer
	nodeCores                 []rig.Cores
	managerCores, clientCores rig.Cores
	admin                     *client.Client
	servers                   []server
	// serverFlags, credentials and pages depend on hasTLS.
	serverFlags []string
	credentials security.Files
	pages       rig.PageClient
	// processes holds the servers that this program has started, by address.
	processes map[string]*devcluster.Process
	// epoch is the time from which shipments arrive in all runs of this invocation.
	epoch time.Time
}

func newTrackingCommand(name string) *cobra.Command {
	b := trackingBenchmark{
		name: name, nodeCoreCount: 3, shipmentCount: 3_000_000, cgroupMiB: 400, generatorCount: 12,
		rates: []int{150_000}, duration: 10 * time.Minute, pages: rig.PlainPages,
		nodeCount: 5, partitionCount: 333,
	}
	command := &cobra.Command{
		Use: name + " (--keelson BINARY | --endpoints ADDRESSES)", Short: trackingDescriptions[name], Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			b.output = command.OutOrStdout()
			return b.runBenchmark(command.Context())
		},
	}
	flags, sources := command.Flags(), []string{"keelson", "endpoints"}
	if b.hasFault() {
		b.nodeCoreCount, b.shipmentCount, b.cgroupMiB, b.generatorCount = 1, 500_000, 0, 2
		b.rates, b.duration = []int{2000}, time.Minute
		flags.StringVar(&b.faultRack, "fault-rack", "rack-0", "rack that goes silent after --duration; with --endpoints, by other means")
	} else if name == benchmarkSteps {
		b.nodeCount, b.nodeCoreCount, b.partitionCount, b.shipmentCount, b.rates = 3, 1, 200, 500_000, []int{9000}
		flags.BoolVar(&b.omitsHistory, "no-history", false, "create the table with a history retention of 0")
	} else {
		flags.StringVar(&b.mongodBinary, "mongod", "", "mongod executable of a replica set to measure instead; --memory-mib is its cache")
		sources = append(sources, "mongod")
		flags.StringSliceVar(&b.workloads, "workloads", nil, "workload of each of --rates, on one running cluster: "+strings.Join(workloadNames, ", "))
		flags.IntVar(&b.overloadRate, "overload-rate", 0, "offered operations/s in the middle third of each run")
	}
	flags.StringVar(&b.binary, "keelson", "", "keelson executable of a cluster to start on this machine")
	flags.StringSliceVarP(&b.endpoints, "endpoints", "e", nil, "native addresses of the nodes of a running cluster, with `scale observe` beside each server")
	flags.StringVar(&b.directory, "directory", "", "directory of the cluster, which is kept and can be reopened (default: a temporary one)")
	flags.IntVar(&b.nodeCount, "nodes", b.nodeCount, "nodes, in 5 racks")
	flags.IntVar(&b.nodeCoreCount, "node-cores", b.nodeCoreCount, "cores of each node, which the managers share; 0 lets all processes share all cores")
	flags.IntVar(&b.firstCore, "first-core", 0, "lowest of the allowed cores to use; the generators get those after the nodes'")
	flags.IntVar(&b.partitionCount, "partitions", b.partitionCount, "partitions, with 3 replicas each")
	flags.IntVar(&b.basePort, "base-port", localBasePort, "first port of the cluster, in its own network namespace")
	flags.Int64Var(&b.cgroupMiB, "cgroup-mib", b.cgroupMiB, "memory limit of each node, page cache included; 0 sets none")
	flags.Int64Var(&b.memoryMiB, "memory-mib", 256, "--memory of each node")
	flags.StringArrayVar(&b.nodeFlags, "node-flag", nil, "further argument of each node (repeatable)")
	flags.IntVar(&b.generatorCount, "generators", b.generatorCount, "limit of the generator processes, which have one core each")
	flags.IntVar(&b.clientCount, "clients", 256, "client instances of all generators")
	flags.Uint64Var(&b.shipmentCount, "shipments", b.shipmentCount, "preloaded shipments, of 20 events on average; a million occupy 14 GB in all")
	flags.IntVar(&b.eventsPerWrite, "events-per-write", 1, "events in one write of the preload; more is faster and less realistic")
	flags.IntVar(&b.preloadConcurrency, "preload-concurrency", 4096, "writes in flight during the preload")
	flags.IntVar(&b.shareCount, "preload-shares", 1, "machines that divide the preload, each with --preload-only")
	flags.IntVar(&b.shareIndex, "preload-share", 0, "index of this machine among them")
	flags.IntVar(&b.loadShareCount, "load-shares", 1, "machines that run this command at once, each with its own shipments, --rates and --clients")
	flags.IntVar(&b.loadShareIndex, "load-share", 0, "index of this machine among them")
	flags.BoolVar(&b.isPreloadOnly, "preload-only", false, "exit after the preload")
	flags.IntSliceVar(&b.rates, "rates", b.rates, "offered operations/s of consecutive runs; 0 is a closed loop, which gives the saturated rate")
	flags.IntVar(&b.inFlightCount, "in-flight", 0, "operations in flight in a closed loop (default: 200 for each core of a node)")
	flags.BoolVar(&b.hasTLS, "tls", false, "use mutual TLS on every connection; requires --keelson")
	flags.DurationVar(&b.warmup, "warmup", 30*time.Second, "load before each measurement")
	flags.DurationVarP(&b.duration, "duration", "d", b.duration, "length of each measurement, or of that before the fault")
	flags.DurationVar(&b.timeout, "timeout", loadgen.DefaultTimeout, "timeout of one operation, retries included")
	flags.BoolVar(&b.isConditional, "conditional", false, "add a request ID and a condition to every write")
	flags.StringVar(&b.profilePath, "cpu-profile", "", "write CPU profiles of the last node and of a generator to PREFIX-RATE-{node,generator}.prof")
	flags.BoolVar(&b.isIsolated, "isolated", false, "")
	flags.Lookup("isolated").Hidden = true
	command.MarkFlagsOneRequired(sources...)
	command.MarkFlagsMutuallyExclusive(sources...)
	return command
}

func (b *trackingBenchmark) hasFault() bool {
	return b.name == benchmarkRepair || b.name == benchmarkRackLoss
}

func (b *trackingBenchmark) isLocal() bool { return b.binary != "" || b.isMongoDB() }

func (b *trackingBenchmark) validateFlags() error {
	switch {
	case min(b.nodeCount, b.partitionCount, b.generatorCount, b.clientCount, b.eventsPerWrite, b.preloadConcurrency) < 1:
		return errors.New("--nodes, --partitions, --generators, --clients, --events-per-write and --preload-concurrency must be positive")
	case b.nodeCoreCount < 0 || b.cgroupMiB < 0 || b.warmup < 0 || b.overloadRate < 0:
		return errors.New("--node-cores, --cgroup-mib, --warmup and --overload-rate must not be negative")
	case b.shareIndex < 0 || b.shareIndex >= b.shareCount:
		return fmt.Errorf("--preload-share %d is not an index below --preload-shares %d", b.shareIndex, b.shareCount)
	case b.loadShareIndex < 0 || b.loadShareIndex >= b.loadShareCount:
		return fmt.Errorf("--load-share %d is not an index below --load-shares %d", b.loadShareIndex, b.loadShareCount)
	case b.loadShareCount > 1 && (b.isLocal() || b.isPreloadOnly):
		return errors.New("--load-shares requires --endpoints, and excludes --preload-only")
	case b.shipmentCount < uint64(b.generatorCount):
		return fmt.Errorf("--shipments %d is below --generators %d", b.shipmentCount, b.generatorCount)
	case len(b.rates) == 0 || slices.Min(b.rates) < 0 || b.hasFault() && (len(b.rates) > 1 || b.rates[0] == 0):
		return fmt.Errorf("--rates %v must not be negative, and a benchmark with a fault takes one positive rate", b.rates)
	case b.inFlightCount < 0 || b.overloadRate > 0 && slices.Contains(b.rates, 0):
		return errors.New("--in-flight must not be negative, and --overload-rate excludes a closed loop")
	case b.hasTLS && b.binary == "":
		return errors.New("--tls requires --keelson")
	case b.isMongoDB() && (b.nodeCount != trackingReplicaCount || b.isConditional || b.profilePath != "" || b.shareCount > 1):
		return errors.New("--mongod requires --nodes 3, and excludes --conditional, --cpu-profile and --preload-shares")
	case len(b.workloads) > 0 && (len(b.workloads) != len(b.rates) || b.isMongoDB() || b.isConditional):
		return errors.New("--workloads needs one name for each of --rates, and excludes --mongod and --conditional")
	case slices.ContainsFunc(b.workloads, func(name string) bool { return !slices.Contains(workloadNames, name) }):
		return fmt.Errorf("--workloads %v has a name that is not one of %v", b.workloads, workloadNames)
	case b.duration < time.Second || b.duration%time.Second != 0:
		return fmt.Errorf("--duration %v is not a positive number of whole seconds", b.duration)
	}
	return nil
}

// assignCores divides cores among the nodes and the generators.
func (b *trackingBenchmark) assignCores(cores rig.Cores) error {
	cores = slices.DeleteFunc(cores, func(core int) bool { return core < b.firstCore })
	serverCoreCount := 0
	if b.isLocal() {
		serverCoreCount = b.nodeCount * b.nodeCoreCount
	}
	if len(cores) <= serverCoreCount {
		return fmt.Errorf("%d cores from --first-core %d are allowed, and the nodes alone take %d", len(cores), b.firstCore, serverCoreCount)
	}
	b.managerCores, b.clientCores = cores[:serverCoreCount], cores[serverCoreCount:]
	if serverCoreCount == 0 {
		b.managerCores, b.nodeCores = cores, slices.Repeat([]rig.Cores{cores}, b.nodeCount)
	} else {
		b.nodeCores = slices.Collect(slices.Chunk(b.managerCores, b.nodeCoreCount))
	}
	b.clientCores = b.clientCores[:min(len(b.clientCores), b.generatorCount, b.clientCount)]
	return nil
}

func (b *trackingBenchmark) runBenchmark(ctx context.Context) (err error) {
	if err := b.validateFlags(); err != nil {
		return err
	}
	cores, err := rig.ListAllowedCores()
	if err := errors.Join(err, b.assignCores(cores)); err != nil {
		return err
	}
	if !b.isLocal() {
		return b.useCluster(ctx, b.preloadData, b.measureCluster)
	}
	if !b.isIsolated {
		return rig.RunIsolatedCopy(ctx)
	}
	if err := rig.EnableLoopback(); err != nil {
		return err
	}
	if b.directory == "" {
		if b.directory, err = os.MkdirTemp("", "keelson-scale-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(b.directory)) }()
	}
	if b.hasTLS {
		certificateDirectory, err := os.MkdirTemp("", "keelson-certificates-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(certificateDirectory) //nolint:errcheck // The certificates are valid for this cluster only.
		if err := b.issueCertificates(certificateDirectory); err != nil {
			return err
		}
	}
	// Every measurement starts from a restart with an empty page cache, whether or not it follows the preload.
	if b.isMongoDB() {
		err = b.preloadDocuments(ctx)
	} else {
		err = b.useLocalCluster(ctx, 0, b.preloadData)
	}
	if err != nil || b.isPreloadOnly {
		return err
	}
	if err := rig.EvictDirectory(b.directory); err != nil {
		return err
	}
	return b.useLocalCluster(ctx, b.cgroupMiB*mebibyte, b.measureCluster)
}

func (b *trackingBenchmark) measureCluster(ctx context.Context) error {
	if b.isPreloadOnly {
		return nil
	}
	if !b.isMongoDB() {
		if err := waitUntilStable(ctx, b.admin.GetAdmin()); err != nil {
			return err
		}
	}
	b.epoch = time.Now()
	if b.hasFault() {
		return b.measureFault(ctx)
	}
	var runs []*trackingRun
	for index, rate := range b.rates {
		if len(b.workloads) > 0 {
			b.name, b.isConditional = strings.CutSuffix("tracking-"+b.workloads[index], conditionalSuffix)
		}
		run, err := b.measureRate(ctx, rate)
		if err != nil {
			return err
		}
		b.writeCounters(run)
		b.writeRun(run)
		b.writeOverload(run.Result)
		if err := run.Result.CheckAnswers(); err != nil {
			return err
		}
		runs = append(runs, run)
	}
	b.writeComparison(runs)
	return nil
}

// trackingRun is a load with the servers' usage at the beginning and at the end of --duration.
type trackingRun struct {
	generatorOutput
	rate       int
	begin, end *usageSample
	// storageShare is the part of the profiled node's CPU time that isStorageFunction selects.
	storageShare float64
	hostSpeed    rig.HostSpeed
}

func (b *trackingBenchmark) measureRate(ctx context.Context, rate int) (*trackingRun, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	generators, run, err := b.startRun(ctx, rate, b.duration)
	if err != nil {
		return nil, err
	}
	run.generatorOutput, err = generators.waitForOutput()
	return run, err
}

// startRun starts a load that lasts for loadDuration or until ctx is cancelled, and returns after --duration of it.
func (b *trackingBenchmark) startRun(ctx context.Context, rate int, loadDuration time.Duration) (*generatorGroup, *trackingRun, error) {
	plan := b.newGeneratorPlan()
	plan.Rate, plan.Duration = float64(rate), loadDuration
	if rate > 0 {
		plan.OverloadFactor = float64(b.overloadRate) / float64(rate)
	} else {
		const inFlightCountPerCore = 200
		plan.Concurrency = cmp.Or(b.inFlightCount, inFlightCountPerCore*b.nodeCount*max(b.nodeCoreCount, 1))
	}
	plan.OwnerIndex, plan.OwnerCount = uint64(b.loadShareIndex)*plan.OwnerCount, uint64(b.loadShareCount)*plan.OwnerCount
	plan.Start = time.Now().Add(startDelay + b.warmup).Round(0)
	if b.profilePath != "" {
		plan.ProfilePath = fmt.Sprintf("%s-%d-generator.prof", b.profilePath, rate)
	}
	generators, err := b.startGenerators(ctx, plan)
	if err != nil {
		return nil, nil, err
	}
	run := &trackingRun{rate: rate}
	if run.begin, err = b.sampleUsage(generators.running, plan.Start, b.servers); err != nil {
		return nil, nil, err
	}
	speedContext, cancel := context.WithDeadline(generators.running, plan.Start.Add(b.duration))
	defer cancel()
	var speedGroup errgroup.Group
	if b.isLocal() {
		speedGroup.Go(func() (err error) {
			run.hostSpeed, err = rig.MeasureHostSpeed(speedContext, b.managerCores)
			return err
		})
	}
	var profileErr error
	path := fmt.Sprintf("%s-%d-node.prof", b.profilePath, rate)
	if b.profilePath != "" {
		// The end of a long run is nearest to the steady state.
		profileDuration := min(b.duration, time.Minute)
		wait.SleepUntil(generators.running, plan.Start.Add(b.duration-profileDuration))
		profileErr = b.pages.SaveCPUProfile(ctx, b.servers[len(b.servers)-1].httpAddress, profileDuration, path)
	}
	run.end, err = b.sampleUsage(generators.running, plan.Start.Add(b.duration), b.servers)
	if b.profilePath != "" && profileErr == nil {
		run.storageShare, profileErr = rig.MeasureProfileShare(path, isStorageFunction)
	}
	return generators, run, errors.Join(err, profileErr, speedGroup.Wait())
}
