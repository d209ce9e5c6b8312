package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/bench/internal/peer/dragonboat"
	"github.com/dilworth-freight/keelson/bench/internal/peer/etcd"
	"github.com/dilworth-freight/keelson/bench/internal/peer/restate"
	"github.com/dilworth-freight/keelson/bench/internal/rig"
)

const (
	currentBuildName = "keelson"
	restatePackage   = "@restatedev/restate-server@1.7.12"
)

// Options are the flags of the benchmark.
type Options struct {
	Scenarios, Systems, KeelsonBuilds        []string
	RoundCount, CoresPerNode, GeneratorCount int
	IdlePartitionCount                       int
	Concurrencies                            []int
	Duration, Warmup, SustainedDuration      time.Duration
	SustainedRate, DataScale                 float64
	ColdMemoryMiB                            int64
	ShareTrackingCores, Profile              bool
	OutputDirectory, DataDirectory           string
	RestateBinary, DragonboatFlags           string
	// isolated is set in the copy of this program that runs in the network namespace.
	isolated bool
}

func (o *Options) bindFlags(flags *pflag.FlagSet) {
	flags.StringSliceVarP(&o.Scenarios, "scenarios", "s", []string{"goals"}, `scenario names, "goals" or "all"`)
	flags.StringSliceVar(&o.Systems, "systems", []string{currentBuildName, systemEtcd, systemDragonboat, systemRestate},
		`systems to run; "keelson" is built from this checkout`)
	flags.StringArrayVar(&o.KeelsonBuilds, "keelson", nil, `a further Keelson system: "NAME=BINARY [KEY=VALUE...] [NODE_FLAG...]" (repeatable)`)
	flags.IntVar(&o.RoundCount, "rounds", 3, "number of alternating runs of each system")
	flags.IntVar(&o.CoresPerNode, "cores-per-node", 4, "cores of each of 3 nodes; tracking gets 4 times as many, and workers twice as many")
	flags.IntSliceVar(&o.Concurrencies, "concurrency", []int{256, 1536, 8192}, "operations in flight at the points of a sweep")
	flags.DurationVar(&o.Duration, "duration", 2500*time.Millisecond, "length of one measurement")
	flags.DurationVar(&o.Warmup, "warmup", 500*time.Millisecond, "load before each measurement")
	flags.DurationVar(&o.SustainedDuration, "sustained-duration", 20*time.Minute, "length of the sustained run")
	flags.Float64Var(&o.SustainedRate, "sustained-rate", 0, "ops/s of the sustained run (default: 70% of the highest tracking rate)")
	flags.Float64Var(&o.DataScale, "data-scale", 1, "factor on all key counts; figures with a value other than 1 are not comparable with the goals")
	flags.IntVar(&o.IdlePartitionCount, "idle-partitions", 2000, "partitions of the idle scenario, each with a replica on every node")
	flags.Int64Var(&o.ColdMemoryMiB, "cold-memory-mib", 3072, "memory limit of all servers in tracking-cold; the data is 10 times larger")
	flags.IntVar(&o.GeneratorCount, "generators", 10, "load generator processes of tracking, each on one core, and of overload")
	flags.BoolVar(&o.ShareTrackingCores, "share-tracking-cores", false, "let each of the 15 tracking nodes run on all server cores, not on one")
	flags.BoolVar(&o.Profile, "profile", false, "save a CPU profile of Keelson's first node for each measurement")
	flags.StringVarP(&o.OutputDirectory, "output-dir", "o", "results", "directory for tables, plots and binaries")
	flags.StringVar(&o.DataDirectory, "data-dir", "", "directory on a real disk for the systems' data (default: --output-dir)")
	flags.StringVar(&o.RestateBinary, "restate-binary", "", "path of restate-server (default: install "+restatePackage+" with npm)")
	flags.StringVar(&o.DragonboatFlags, "dragonboat-flags", "", `flags of "peer dragonboat serve"`)
	flags.BoolVar(&o.isolated, "isolated", false, "")
	flags.Lookup("isolated").Hidden = true
}

func (o *Options) scaleCount(count int) int {
	return max(int(float64(count)*o.DataScale), 1)
}

// prepareDirectories creates the directories and refuses a data directory in memory, where a sync costs nothing.
func (o *Options) prepareDirectories() (err error) {
	if o.OutputDirectory, err = filepath.Abs(o.OutputDirectory); err != nil {
		return err
	}
	if o.DataDirectory == "" {
		o.DataDirectory = o.OutputDirectory
	}
	var filesystem unix.Statfs_t
	if err := errors.Join(os.MkdirAll(o.OutputDirectory, 0o755), os.MkdirAll(o.DataDirectory, 0o755), unix.Statfs(o.DataDirectory, &filesystem)); err != nil {
		return err
	}
	if filesystem.Type == unix.TMPFS_MAGIC {
		return fmt.Errorf("data directory %s is on tmpfs; set --data-dir to a directory on a disk", o.DataDirectory)
	}
	return nil
}

func (o *Options) getRestateBinary() string {
	if o.RestateBinary != "" {
		return o.RestateBinary
	}
	return filepath.Join(o.OutputDirectory, "node_modules", "@restatedev", "restate-server-linux-x64", "bin", "restate-server")
}

// buildSystems returns the builds of Keelson, and then the peers.
func (o *Options) buildSystems() ([]system, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var builds, peers []system
	for _, name := range o.Systems {
		switch name {
		case currentBuildName:
			builds = append(builds, &keelsonSystem{name: name, binary: filepath.Join(o.OutputDirectory, "keelson")})
		case systemEtcd:
			peers = append(peers, &embeddedPeer{name: name, executable: executable})
		case systemDragonboat:
			peers = append(peers, &embeddedPeer{name: name, executable: executable, serverFlags: strings.Fields(o.DragonboatFlags)})
		case systemRestate:
			peers = append(peers, &restateSystem{executable: executable, serverBinary: o.getRestateBinary()})
		default:
			return nil, fmt.Errorf("unknown system %q; the systems are keelson, etcd, dragonboat and restate", name)
		}
	}
	for _, text := range o.KeelsonBuilds {
		build, err := parseKeelsonSystem(text)
		if err != nil {
			return nil, err
		}
		if isPeer(build.name) || slices.ContainsFunc(builds, func(other system) bool { return other.getName() == build.name }) {
			return nil, fmt.Errorf("--keelson %q: the name %q is in use", text, build.name)
		}
		builds = append(builds, build)
	}
	return append(builds, peers...), nil
}

// NewCommand returns the root command of the side-by-side benchmark.
func NewCommand() *cobra.Command {
	var options Options
	command := &cobra.Command{
		Use:   "compare",
		Short: "Run Keelson and its peers alternately on the same cores",
		Long: "Runs Keelson and its peers alternately on the cores that this process may use, in a network namespace with only " +
			"loopback.\n\nScenarios:\n" + describeScenarios(),
		Example: "  go run ./cmd/compare\n" +
			"  go run ./cmd/compare -s kv,tracking --systems keelson --keelson old=/path/to/keelson\n" +
			"  taskset -c 0-7 go run ./cmd/compare -s kv --cores-per-node 1",
		Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error { return runBenchmark(command, &options) },
	}
	options.bindFlags(command.Flags())
	peers := &cobra.Command{Use: "peer", Short: "The peers' servers and load generators, which the benchmark starts"}
	peers.AddCommand(etcd.NewCommand(), dragonboat.NewCommand(), restate.NewCommand())
	command.AddCommand(peers, newMergeCommand())
	return command
}

func runBenchmark(command *cobra.Command, options *Options) error {
	if options.RoundCount < 1 || len(options.Concurrencies) == 0 {
		return fmt.Errorf("--rounds %d and the %d values of --concurrency must be at least 1", options.RoundCount, len(options.Concurrencies))
	}
	if err := options.prepareDirectories(); err != nil {
		return err
	}
	r, err := newRunner(options, command.ErrOrStderr())
	if err != nil {
		return err
	}
	if !options.isolated {
		return runIsolatedCopy(command.Context(), options, r.results.Systems)
	}
	if err := rig.EnableLoopback(); err != nil {
		return err
	}
	err = r.runRounds(command.Context())
	r.results.writeMarkdown(command.OutOrStdout())
	return err
}

// runIsolatedCopy does what needs the network, and then runs this program again in a new network namespace.
func runIsolatedCopy(ctx context.Context, options *Options, systems []string) error {
	if slices.Contains(systems, currentBuildName) && slices.Contains(options.Systems, currentBuildName) {
		build := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/dilworth-freight/keelson")
		root, err := build.Output()
		if err != nil {
			return fmt.Errorf("find the Keelson checkout; run this command inside it, or use --keelson: %w", err)
		}
		// The binary is built in its own module, because this module's peers raise the versions of some dependencies.
		// The tag is that of a release.
		build = exec.CommandContext(ctx, "go", "build", "-tags", "grpcnotrace", "-buildvcs=false",
			"-o", filepath.Join(options.OutputDirectory, "keelson"), "./cmd/keelson")
		build.Dir, build.Env = strings.TrimSpace(string(root)), append(os.Environ(), "CGO_ENABLED=0")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build Keelson: %w\n%s", err, output)
		}
	}
	if _, err := os.Stat(options.getRestateBinary()); err != nil && slices.Contains(systems, systemRestate) && options.RestateBinary == "" {
		if _, err := runCommand(ctx, "npm", "install", "--ignore-scripts", "--no-save", "--prefix", options.OutputDirectory, restatePackage); err != nil {
			return err
		}
	}
	return rig.RunIsolatedCopy(ctx)
}

func newMergeCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use: "merge RESULTS_JSON...", Short: "Combine the rounds of several runs into one report", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var results Results
			for _, path := range paths {
				if err := results.mergeFile(path); err != nil {
					return err
				}
			}
			if len(results.Systems) == 0 {
				return errors.New("the files hold no results")
			}
			results.writeMarkdown(command.OutOrStdout())
			return errors.Join(os.MkdirAll(outputDirectory, 0o755), results.writeFiles(outputDirectory))
		},
	}
	command.Flags().StringVarP(&outputDirectory, "output-dir", "o", "results", "directory for tables and plots")
	return command
}
