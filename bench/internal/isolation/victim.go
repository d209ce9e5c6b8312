package isolation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	restartScenario = "restart"
	// startDelay covers the start of a generator, its connections and its warmup.
	startDelay = 1500 * time.Millisecond
	// A bursty load has pauseRate for burstDuration. For as long, it then has the rate that loads the nodes as usual
	// while one of them is down.
	burstDuration = 100 * time.Millisecond
	pauseRate     = 100
	// maxRestartDelay is what a planned restart may add to a p99, in milliseconds.
	maxRestartDelay = 10
)

// victimLoad is one of the victim's two workloads.
type victimLoad struct {
	name           string
	keyCount, rate int
}

func (b *benchmark) listVictimLoads() [2]victimLoad {
	return [2]victimLoad{{"tracking", b.shipmentCount, b.rate}, {"workflow", b.shipmentCount / 10, b.stepRate}}
}

func newProcess(ctx context.Context, cores rig.Cores, arguments ...any) *exec.Cmd {
	argv := cores.FormatPrefix()
	for _, argument := range arguments {
		argv = append(argv, fmt.Sprint(argument))
	}
	return exec.CommandContext(ctx, argv[0], argv[1:]...)
}

func (b *benchmark) runGenerator(ctx context.Context, load victimLoad, flags ...any) (*loadgen.Result, error) {
	generator := newProcess(ctx, b.victimCores, append([]any{
		b.binary, "bench", "--json", "--worker=false", "--endpoints", strings.Join(b.endpoints, ","), "--clients", 32,
		"--workload", load.name, "--keys", load.keyCount, "--epoch", b.epoch.Format(time.RFC3339Nano),
	}, flags...)...)
	var standardError bytes.Buffer
	generator.Stderr = &standardError
	output, err := generator.Output()
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w\n%s", load.name, err, standardError.Bytes())
	}
	var report loadgen.Report
	err = json.Unmarshal(output, &report)
	return report.Result, err
}

func (b *benchmark) preloadVictim(ctx context.Context) error {
	for _, load := range b.listVictimLoads() {
		if _, err := b.runGenerator(ctx, load, "--phases", loadgen.PhasePreload, "--concurrency", 256); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) formatBursts(rate int) string {
	var changes []string
	for start := time.Duration(0); start < b.duration; start += 2 * burstDuration {
		changes = append(changes, fmt.Sprintf("%v=%d,%v=%d", start, rate*(nodeCount-1)/nodeCount+1, start+burstDuration, pauseRate))
	}
	return strings.Join(changes, ",")
}

// measureVictim runs the victim from startDelay after its call, for b.duration.
func (b *benchmark) measureVictim(ctx context.Context, name string, isBursty bool) (*measurement, error) {
	before, err := b.admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	start := time.Now().Add(startDelay)
	var group errgroup.Group
	var results [2]*loadgen.Result
	for index, load := range b.listVictimLoads() {
		flags := []any{"--phases", loadgen.PhaseRun, "--rate", load.rate, "--duration", b.duration, "--start-at", start.Format(time.RFC3339Nano)}
		if isBursty {
			flags = append(flags, "--rate-change", b.formatBursts(load.rate))
		}
		group.Go(func() (err error) {
			results[index], err = b.runGenerator(ctx, load, flags...)
			return err
		})
	}
	wait.Sleep(ctx, startDelay)
	earlierCPUTime, earlierStealTime := b.sumNodeCPUTime(), b.sumStealTime()
	if b.profilePrefix != "" && name != restartScenario {
		for index, address := range b.httpEndpoints {
			group.Go(func() error {
				return b.saveProfiles(ctx, address, fmt.Sprintf("%s-%s-%d", b.profilePrefix, name, index))
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	after, err := b.admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	return &measurement{
		name: name, result: results[0], verdictCount: after.GetNodeFailuresTotal() - before.NodeFailuresTotal,
		nodeCores:            max(b.sumNodeCPUTime()-earlierCPUTime, 0).Seconds() / time.Since(start).Seconds(),
		stolenCores:          (b.sumStealTime() - earlierStealTime) / time.Since(start).Seconds(),
		reconfigurationCount: after.GetReconfigurationsTotal() - before.ReconfigurationsTotal,
	}, errors.Join(err, results[0].MergeResult(results[1]))
}

func (b *benchmark) saveProfiles(ctx context.Context, address, prefix string) error {
	cpuErr := rig.PlainPages.SaveCPUProfile(ctx, address, b.duration, prefix+".cpu")
	heap, err := rig.PlainPages.FetchPage(ctx, address, "/debug/pprof/heap?gc=1")
	return errors.Join(cpuErr, err, os.WriteFile(prefix+".heap", heap, 0o644))
}

// sumStealTime returns the seconds for which a hypervisor has withheld the nodes' cores.
func (b *benchmark) sumStealTime() (seconds float64) {
	if system, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := system.Stat() // The figure is only a hint.
		for _, core := range b.nodeCores {
			seconds += statistics.CPU[int64(core)].Steal
		}
	}
	return seconds
}

// sumNodeCPUTime leaves out the processes that have ended.
func (b *benchmark) sumNodeCPUTime() (total time.Duration) {
	for _, node := range b.cluster.ListProcesses(devcluster.RoleNode) {
		if used, err := rig.ReadCPUTime(node.GetPID()); err == nil {
			total += used
		}
	}
	return total
}

// waitForNode returns when the next node may restart.
func waitForNode(ctx context.Context, node *devcluster.Process) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	for {
		if _, err := rig.PlainPages.FetchPage(ctx, node.HTTPAddress, "/readyz"); err == nil || !wait.Sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// measureRestarts measures a bursty victim alone, and then while each node restarts once.
func (b *benchmark) measureRestarts(ctx context.Context) error {
	alone, err := b.measureVictim(ctx, "bursts", true)
	if err != nil {
		return err
	}
	alone.writeRow(b.output, nil, "")
	var group errgroup.Group
	start, restartCount := time.Now().Add(startDelay), 0
	group.Go(func() error {
		for index, node := range b.cluster.ListProcesses(devcluster.RoleNode) {
			wait.Sleep(ctx, time.Until(start.Add(b.duration*time.Duration(index)/nodeCount)))
			if time.Since(start) > b.duration {
				break
			}
			if err := errors.Join(node.Stop(ctx), node.Start(), waitForNode(ctx, node)); err != nil {
				return err
			}
			restartCount++
		}
		return nil
	})
	measured, err := b.measureVictim(ctx, restartScenario, true)
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	limits := &goal{baseline: alone.getP99s(), factor: 1, increment: maxRestartDelay, hasRestarts: true}
	measured.writeRow(b.output, limits, fmt.Sprintf("%d restarts", restartCount))
	return nil
}
