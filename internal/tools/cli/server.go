package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/base/version"
	"github.com/dilworth-freight/keelson/internal/manager/managerserver"
	"github.com/dilworth-freight/keelson/internal/node/nodeserver"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/storage/restart"
)

// processFlags are the flags of every long-running process.
type processFlags struct {
	name     string
	logLevel string
	// log is set by startLogging.
	log *logQueue
}

func (f *processFlags) registerFlags(command *cobra.Command, nameUsage string) {
	command.Flags().StringVar(&f.name, "name", "", nameUsage)
	command.Flags().StringVar(&f.logLevel, "log-level", "info", "lowest level that is logged: debug, info, warn or error")
	registerChoices(command, "log-level", "debug", "info", "warn", "error")
}

// startLogging returns a logger on standard error, which writes JSON except on a terminal. From then on, a
// full or closed standard error affects only the calls that need an audit record.
func (f *processFlags) startLogging(command *cobra.Command, json bool) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(f.logLevel)); err != nil {
		return nil, newUsageError("--log-level %q is not debug, info, warn or error", f.logLevel)
	}
	options := &slog.HandlerOptions{Level: level}
	// SIGHUP asks for a reload of the credentials, which happens every second anyway.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	output, err := unblockStandardError(command.ErrOrStderr())
	if err != nil {
		return nil, err
	}
	f.log = newLogQueue(output)
	makeHandler := func(writer io.Writer) slog.Handler {
		if json || !isTerminal(command.ErrOrStderr()) {
			return slog.NewJSONHandler(jsonEscaper{writer}, options)
		}
		return slog.NewTextHandler(writer, options)
	}
	logger := slog.New(confirmingHandler{makeHandler(f.log), makeHandler(auditWriter{f.log}), f.log})
	f.log.onDrop = func(lineCount int) { logger.Error("dropped log lines that were not read in time", "count", lineCount) }
	command.Root().SetErr(f.log)
	slog.SetDefault(logger)
	logger.Info("starting", "command", command.Name(), "name", f.name, "version", version.Get(), "pid", os.Getpid())
	return logger, nil
}

// serverFlags are the flags that nodes and manager members share.
type serverFlags struct {
	quorumWait time.Duration
	restart    restart.Config
	processFlags
	dataDirectory                                      string
	listenAddress, httpListenAddress, advertiseAddress string
	managerAddresses                                   []string
	tokensFile                                         string
	insecure                                           bool
}

func (f *serverFlags) registerFlags(command *cobra.Command, port int, nameUsage string) {
	f.processFlags.registerFlags(command, nameUsage)
	flags := command.Flags()
	flags.StringVar(&f.dataDirectory, "data-dir", "", "data directory (required)")
	flags.StringVar(&f.restart.RuntimeDirectory, "runtime-dir", restart.DefaultRuntimeDirectory,
		"directory on a tmpfs that outlives the process; with it, a failover after a crash needs no wait")
	flags.BoolVar(&f.restart.AssumesRollback, "assume-disk-rollback", false,
		"after a reboot, treat the disk as a restored snapshot: a failover that needs it waits for all voters")
	flags.StringVar(&f.listenAddress, "listen", fmt.Sprintf("127.0.0.1:%d", port), "address of the native protocol")
	flags.StringVar(&f.httpListenAddress, "http-listen", fmt.Sprintf("127.0.0.1:%d", port+1), "address of the HTTP server")
	flags.StringVar(&f.advertiseAddress, "advertise", "", "address that other processes dial (default: --listen)")
	flags.StringSliceVar(&f.managerAddresses, "managers", nil, "advertised addresses of all manager members (required)")
	flags.StringVar(&f.tokensFile, "tokens-file", "", `bearer tokens to accept, as written by "keelson cert token"`)
	flags.DurationVar(&f.quorumWait, "quorum-wait", 0, "on SIGTERM, keep running for up to this time while a quorum depends on this process because others are down")
	flags.BoolVar(&f.insecure, "insecure", false, "allow listening beyond loopback without TLS")
	cobra.CheckErr(command.MarkFlagRequired("data-dir"))
	cobra.CheckErr(command.MarkFlagRequired("managers"))
}

// prepareServer validates the addresses, starts logging and loads the credentials.
func (f *serverFlags) prepareServer(command *cobra.Command, connection *connectionFlags) (*slog.Logger, *security.Config, error) {
	f.advertiseAddress = cmp.Or(f.advertiseAddress, f.listenAddress)
	if err := normalizeAddresses("--managers", f.managerAddresses); err != nil {
		return nil, nil, err
	}
	for flagName, address := range map[string]string{"--listen": f.listenAddress, "--http-listen": f.httpListenAddress, "--advertise": f.advertiseAddress} {
		if err := normalizeAddresses(flagName, []string{address}); err != nil {
			return nil, nil, err
		}
	}
	if f.quorumWait < 0 {
		return nil, nil, newUsageError("--quorum-wait is %v; it must not be negative", f.quorumWait)
	}
	logger, err := f.startLogging(command, connection.json)
	if err != nil {
		return nil, nil, err
	}
	files := connection.files
	files.TokensFile = f.tokensFile
	credentials, err := security.LoadServer(files, f.insecure, logger, f.listenAddress, f.httpListenAddress)
	if err == nil && hasWildcardHost(f.advertiseAddress) {
		err = newUsageError("other processes cannot dial the wildcard address %s; set --advertise to this machine's HOST:PORT", f.advertiseAddress)
	}
	if host, _, _ := net.SplitHostPort(f.advertiseAddress); err == nil {
		err = credentials.RequireHost(host)
	}
	return logger, credentials, err
}

func hasWildcardHost(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}

// getHTTPAdvertiseAddress returns the HTTP listen address, with a wildcard host replaced by the advertised host.
func (f *serverFlags) getHTTPAdvertiseAddress() string {
	host, _, _ := net.SplitHostPort(f.advertiseAddress)
	listenHost, _, _ := net.SplitHostPort(f.listenAddress)
	httpHost, port, _ := net.SplitHostPort(f.httpListenAddress)
	if hasWildcardHost(f.httpListenAddress) || httpHost == listenHost {
		return net.JoinHostPort(host, port)
	}
	return f.httpListenAddress
}

func newNodeServerCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a storage node, or manage the nodes",
		Long:  "Without a subcommand, run a storage node. On SIGTERM it hands its primaries over and exits.",
		Example: `  keelson node --name node-1 --rack rack-1 --data-dir /var/lib/keelson/node \
    --listen 10.0.1.21:7410 --http-listen 10.0.1.21:7411 --managers 10.0.1.10:7400,10.0.2.10:7400,10.0.3.10:7400 \
    --tls-ca ca.crt --tls-cert node-1.crt --tls-key node-1.key
  keelson node list`,
		Args: cobra.NoArgs,
	}
	var flags serverFlags
	var config nodeserver.Config
	flags.registerFlags(command, defaultNodePort, "identity of the node across restarts and disk replacements (required)")
	command.Flags().StringVar(&config.Rack, "rack", "", "failure domain; a partition's replicas are spread across racks (required)")
	command.Flags().StringVar(&config.Zone, "zone", "", "failure domain above racks; a partition's replicas are spread across zones first")
	command.Flags().StringVar(&config.HTTPAddress, "http-advertise", "", "HTTP address that gRPC workers dial (default: the host of --advertise with the port of --http-listen)")
	command.Flags().StringSliceVar(&config.AllowedHosts, "allowed-hosts", nil, "further host names under which the HTTP port is called, such as a load balancer's")
	addSizeFlag(command, &config.MemoryBytes, "memory", nodeserver.ComputeDefaultMemoryBytes(),
		"memory budget of the process; the default is 3/4 of the cgroup's limit, or 2GiB without one")
	addSizeFlag(command, &config.CopyBytesPerSecond, "copy-rate", 0, "most bytes per second that all copies to this node transfer (0: as many as the clients' latency allows)")
	addSizeFlag(command, &config.ScrubBytesPerSecond, "scrub-rate", 0, "bytes per second of its primaries' data that the node has all replicas read and compare (0: all of it in 14 days)")
	command.Flags().DurationVar(&config.ErasureDelay, "erasure-delay", time.Hour, "time after a purge at which the files that hold its bytes are rewritten")
	addSizeFlag(command, &config.LogRetentionBytes, "log-retention", nodeserver.DefaultLogRetentionBytes, "size up to which the WAL is kept for replicas that are down")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("rack"))
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.Logger, config.Security, err = flags.prepareServer(command, connection)
		if err != nil {
			return err
		}
		config.Name = flags.name
		config.DataDirectory = flags.dataDirectory
		config.ManagerAddresses = flags.managerAddresses
		config.ListenAddress = flags.listenAddress
		config.HTTPListenAddress = flags.httpListenAddress
		config.Address = flags.advertiseAddress
		config.HTTPAddress = cmp.Or(config.HTTPAddress, flags.getHTTPAdvertiseAddress())
		config.QuorumWait = flags.quorumWait
		config.Restart, config.ClusterID = flags.restart, uint64(connection.clusterID)
		config.FlushLog = flags.log.flushLines
		return nodeserver.Run(command.Context(), config)
	}
	return command
}

func newManagerServerCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "manager",
		Short: "Run a manager member, or manage the members",
		Long:  "Without a subcommand, run one of the manager's 3 or 5 members. Its advertised address is its identity.",
		Example: `  keelson manager --data-dir /var/lib/keelson/manager --listen 10.0.1.10:7400 --http-listen 10.0.1.10:7401 \
    --managers 10.0.1.10:7400,10.0.2.10:7400,10.0.3.10:7400 --initial-nodes 15 --partitions 1000 \
    --tls-ca ca.crt --tls-cert manager-1.crt --tls-key manager-1.key
  keelson manager list`,
		Args: cobra.NoArgs,
	}
	var flags serverFlags
	var config managerserver.Config
	flags.registerFlags(command, defaultBasePort, "name in the log")
	command.Flags().StringVar(&config.Zone, "zone", "", "failure domain; the status warns if one zone holds a quorum of the members")
	command.Flags().IntVar(&config.DefaultPartitionCount, "partitions", 64, `partition count of a new cluster's table "default" (0: no table)`)
	command.Flags().IntVar(&config.DefaultReplicaCount, "replicas", 3, `replica count of a new cluster's table "default"`)
	command.Flags().IntVar(&config.InitialNodeCount, "initial-nodes", 0, `create the table "default" once this many nodes are up (default: --replicas)`)
	command.Flags().DurationVar(&config.ClockStepDelay, "clock-step-delay", 10*time.Minute,
		"time for which most nodes' clocks disagree with the cluster's time before it follows them")
	command.Flags().DurationVar(&config.MaxOutage, "max-outage", 24*time.Hour,
		"longest outage that the cluster's time follows without --clock-step-delay")
	command.Flags().DurationVar(&config.ReplaceDelay, "replace-delay", 5*time.Minute, "time for which a node is down before its replicas are replaced")
	command.Flags().DurationVar(&config.BalanceDelay, "balance-delay", 5*time.Second, "pause of balancing after a node joins or fails")
	command.Flags().IntVar(&config.CopiesPerNode, "copies-per-node", 4, "maximum number of concurrent copies to one node")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config.Logger, config.Security, err = flags.prepareServer(command, connection)
		if err != nil {
			return err
		}
		config.DataDirectory = flags.dataDirectory
		config.Peers = flags.managerAddresses
		config.ListenAddress = flags.listenAddress
		config.AdvertiseAddress = flags.advertiseAddress
		config.HTTPAddress = flags.httpListenAddress
		config.QuorumWait = flags.quorumWait
		config.Restart, config.ClusterID = flags.restart, uint64(connection.clusterID)
		if config.MaxOutage == 0 {
			config.MaxOutage = time.Nanosecond // 0 would select the default.
		}
		return managerserver.Run(command.Context(), config)
	}
	return command
}
