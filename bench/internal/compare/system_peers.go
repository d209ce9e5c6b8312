package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dilworth-freight/keelson/bench/internal/peer"
	"github.com/dilworth-freight/keelson/bench/internal/peer/etcd"
	"github.com/dilworth-freight/keelson/bench/internal/peer/restate"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

// The peers use fixed ports, which are free in the benchmark's own network namespace.
const (
	firstClientPort = 5000
	firstPeerPort   = 5100
	firstAdminPort  = 5200
	workerAddress   = "127.0.0.1:5300"

	// Restate's default.
	restatePartitionCount = 24
)

// peerEnvironment trades memory for less garbage collection in the peers' Go processes.
var peerEnvironment = []string{"GOGC=400"}

func listAddresses(firstPort, count int) []string {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = "127.0.0.1:" + strconv.Itoa(firstPort+index)
	}
	return addresses
}

func buildServerFlags(l *layout, directory string, index int) peer.ServerFlags {
	return peer.ServerFlags{
		Index: index, DataDirectory: filepath.Join(directory, "node-"+strconv.Itoa(index)),
		ClientAddresses: listAddresses(firstClientPort, len(l.nodeCores)), PeerAddresses: listAddresses(firstPeerPort, len(l.nodeCores)),
	}
}

func newPeerProcess(directory, name string, environment []string, argv ...[]string) *devcluster.Process {
	return &devcluster.Process{Name: name, LogPath: filepath.Join(directory, name+".log"), Argv: slices.Concat(argv...), Environment: environment}
}

// startPeerCluster starts nodes and workers. executable is this program, whose "peer" commands generate the load.
func startPeerCluster(executable, name string, nodes []*devcluster.Process, workers ...*devcluster.Process) (*cluster, error) {
	processes := slices.Concat(nodes, workers)
	c := &cluster{
		nodes: nodes, servers: nodes, findLeader: rotateLeaders(nodes),
		loadCommand:   []string{executable, "peer", name, "load", "--endpoints", strings.Join(listAddresses(firstClientPort, len(nodes)), ",")},
		failoverFlags: []string{"--attempt-timeout", "50ms"},
		close: func() error {
			for _, process := range processes {
				process.Kill()
			}
			return nil
		},
	}
	for _, process := range processes {
		if err := process.Start(); err != nil {
			return nil, errors.Join(err, c.close())
		}
	}
	return c, nil
}

// embeddedPeer is etcd or dragonboat, whose servers are commands of this program.
type embeddedPeer struct {
	name, executable string
	serverFlags      []string
}

func (p *embeddedPeer) getName() string { return p.name }

func (p *embeddedPeer) supportsRig(name rigName) bool {
	return name == rigKeyValue || (name == rigIdle && p.name == systemDragonboat)
}

func (p *embeddedPeer) startCluster(_ context.Context, l *layout, directory string) (*cluster, error) {
	environment, serverFlags, sharedFlags := peerEnvironment, p.serverFlags, []string(nil)
	if p.name == systemDragonboat {
		sharedFlags = []string{"--shards", strconv.Itoa(l.partitionCount)}
	}
	if l.name == rigIdle {
		environment, serverFlags = nil, slices.Concat(serverFlags, []string{"--quiesce"})
	}
	var nodes []*devcluster.Process
	for index, cores := range l.nodeCores {
		flags := buildServerFlags(l, directory, index)
		nodes = append(nodes, newPeerProcess(directory, "node-"+strconv.Itoa(index), environment, cores.FormatPrefix(), []string{
			p.executable, "peer", p.name, "serve", "--index", strconv.Itoa(index), "--data-dir", flags.DataDirectory,
			"--client-addresses", strings.Join(flags.ClientAddresses, ","), "--peer-addresses", strings.Join(flags.PeerAddresses, ","),
		}, sharedFlags, serverFlags))
	}
	c, err := startPeerCluster(p.executable, p.name, nodes)
	if err != nil {
		return nil, err
	}
	c.loadCommand = append(c.loadCommand, sharedFlags...)
	if p.name == systemEtcd {
		c.findLeader = func(ctx context.Context) (*devcluster.Process, error) {
			index, err := etcd.FindLeader(ctx, listAddresses(firstClientPort, len(nodes)))
			return nodes[index], err
		}
	}
	return c, nil
}

type restateSystem struct {
	executable, serverBinary string
}

func (r *restateSystem) getName() string { return systemRestate }

func (r *restateSystem) supportsRig(name rigName) bool { return name == rigWorkflow }

func (r *restateSystem) startCluster(ctx context.Context, l *layout, directory string) (*cluster, error) {
	adminAddresses := listAddresses(firstAdminPort, len(l.nodeCores))
	var nodes []*devcluster.Process
	for index, cores := range l.nodeCores {
		name := "node-" + strconv.Itoa(index)
		configPath := filepath.Join(directory, name+".toml")
		config := restate.FormatConfig(buildServerFlags(l, directory, index), adminAddresses[index], restatePartitionCount)
		if err := os.WriteFile(configPath, []byte(config), 0o600); err != nil {
			return nil, err
		}
		nodes = append(nodes, newPeerProcess(directory, name, nil, cores.FormatPrefix(), []string{r.serverBinary, "--no-logo", "--config-file", configPath}))
	}
	worker := newPeerProcess(directory, "worker-0", peerEnvironment, l.workerCores.FormatPrefix(),
		[]string{r.executable, "peer", systemRestate, "worker", "--listen", workerAddress})
	c, err := startPeerCluster(r.executable, systemRestate, nodes, worker)
	if err != nil {
		return nil, err
	}
	if err := restate.WaitReady(ctx, listAddresses(firstClientPort, len(nodes)), adminAddresses[0], workerAddress); err != nil {
		return nil, errors.Join(fmt.Errorf("%w; end of %s:\n%s", err, nodes[0].LogPath, nodes[0].ReadLogTail(10)), c.close())
	}
	return c, nil
}
