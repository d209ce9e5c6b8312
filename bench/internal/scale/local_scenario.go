package scale

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// startDelay lets the generators start and connect before the warmup.
	startDelay       = 2 * time.Second
	warmupDuration   = 4 * time.Second
	faultTime        = 3 * time.Second
	collectorAddress = "127.0.0.1:7600"
	stormClientCount = 10_000
	overloadFactor   = 8
)

// localScenario is a load with the steps that disturb it.
type localScenario struct {
	duration, window time.Duration
	// faults are values of --fault. loadFlags override the generators' flags.
	faults, loadFlags []string
	steps             []localStep
	// runWithoutLoad, if set, replaces all of the above.
	runWithoutLoad func(context.Context) error
}

type localStep struct {
	after  time.Duration
	action func(context.Context) error
}

var localScenarios = map[string]func(context.Context, *localCluster) (localScenario, error){
	"rack-loss": func(_ context.Context, l *localCluster) (localScenario, error) {
		return planRackLoss("rack-0", l.listRack("rack-0")), nil
	},
	"leader-loss": func(ctx context.Context, l *localCluster) (localScenario, error) {
		leader, err := l.findManagerLeader(ctx)
		return planRackLoss("rack-1", append(l.listRack("rack-1"), leader)), err
	},
	"idle": func(_ context.Context, l *localCluster) (localScenario, error) {
		return localScenario{runWithoutLoad: l.measureIdle}, nil
	},
	"cold-start": func(_ context.Context, l *localCluster) (localScenario, error) {
		steps := []localStep{{faultTime, l.restartServers}}
		return localScenario{duration: 45 * time.Second, window: 3 * time.Second, faults: []string{faultTime.String()}, steps: steps}, nil
	},
	"repair":          planRepair,
	"rolling-restart": planRollingRestart,
	"client-storm": func(_ context.Context, l *localCluster) (localScenario, error) {
		flags := []string{"--warmup", "0s", "--clients", strconv.Itoa(stormClientCount / l.generatorCount)}
		return localScenario{duration: 16 * time.Second, window: 2 * time.Second, faults: []string{"0.2s"}, loadFlags: flags}, nil
	},
	"ramp": func(_ context.Context, l *localCluster) (localScenario, error) {
		const stepCount, stepDuration = 8, 4 * time.Second
		s := localScenario{duration: stepCount * stepDuration, window: stepDuration}
		for step := 1; step < stepCount; step++ {
			change := fmt.Sprintf("%v=%d", time.Duration(step)*stepDuration, l.rate*(2+step)/2/l.generatorCount)
			s.loadFlags = append(s.loadFlags, "--rate-change", change)
		}
		return s, nil
	},
	"overload": func(_ context.Context, l *localCluster) (localScenario, error) {
		rate := l.rate / l.generatorCount
		flags := []string{"--rate-change", fmt.Sprintf("%v=%d,%v=%d", faultTime, overloadFactor*rate, faultTime+15*time.Second, rate)}
		return localScenario{duration: 36 * time.Second, window: 3 * time.Second, faults: []string{faultTime.String()}, loadFlags: flags}, nil
	},
}

func planRackLoss(rack string, victims []*devcluster.Process) localScenario {
	const duration = 9 * time.Second
	return localScenario{
		duration: duration, window: time.Second, faults: []string{faultTime.String() + "=" + rack},
		steps: []localStep{newSignalStep(faultTime, syscall.SIGSTOP, victims...), newSignalStep(duration, syscall.SIGCONT, victims...)},
	}
}

// planRepair stops a rack, removes it 4 s later, and stops two nodes in turn for 4 s during the repair.
func planRepair(_ context.Context, l *localCluster) (localScenario, error) {
	rack := l.listRack("rack-2")
	remove := []string{l.binary, "node", "remove", "--yes", "--endpoints", strings.Join(l.listEndpoints(), ",")}
	for _, process := range rack {
		remove = append(remove, process.Name)
	}
	s := localScenario{duration: 60 * time.Second, window: 3 * time.Second, faults: []string{faultTime.String() + "=rack-2"}, steps: []localStep{
		newSignalStep(faultTime, syscall.SIGSTOP, rack...),
		{faultTime + 4*time.Second, func(ctx context.Context) error { return runProgram(ctx, remove...) }},
	}}
	for index, victim := range []*devcluster.Process{l.listRack("rack-3")[0], l.listRack("rack-4")[0]} {
		after := faultTime + time.Duration(6+7*index)*time.Second
		s.faults = append(s.faults, after.String()+"="+victim.Name)
		s.steps = append(s.steps, newSignalStep(after, syscall.SIGSTOP, victim), newSignalStep(after+4*time.Second, syscall.SIGCONT, victim))
	}
	return s, nil
}

// planRollingRestart runs "keelson node upgrade", and fails if that outlasts the load.
func planRollingRestart(_ context.Context, l *localCluster) (localScenario, error) {
	const duration = 120 * time.Second
	pidDirectory := l.cluster.GetDirectory()
	for _, process := range l.cluster.ListProcesses(devcluster.RoleNode) {
		if err := os.WriteFile(filepath.Join(pidDirectory, process.Name+".pid"), []byte(strconv.Itoa(process.GetPID())), 0o600); err != nil {
			return localScenario{}, err
		}
	}
	restartAll := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, duration-faultTime)
		defer cancel()
		start := time.Now()
		err := runProgram(ctx, "env", "PID_DIRECTORY="+pidDirectory, l.binary, "node", "upgrade", "--yes", "--endpoints", strings.Join(l.listEndpoints(), ","),
			"--restart-command", `kill "$(cat "$PID_DIRECTORY/$NODE_NAME.pid")"`)
		fmt.Fprintf(l.output, "the rolling restart ended after %.1f s\n", time.Since(start).Seconds())
		return err
	}
	return localScenario{duration: duration, window: 10 * time.Second, steps: []localStep{{faultTime, restartAll}}}, nil
}

// restartServers kills and starts every server. It waits for a new configuration of every partition, because the
// restarted manager lists the old primaries until their nodes have registered.
func (l *localCluster) restartServers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	servers := l.cluster.ListProcesses(devcluster.RoleManager, devcluster.RoleNode)
	before, err := l.admin.GetAdmin().GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if err := errors.Join(err, newSignalStep(0, syscall.SIGKILL, servers...).action(ctx)); err != nil {
		return err
	}
	for _, process := range servers {
		process.Kill()
	}
	start := time.Now()
	for _, process := range servers {
		if err := process.Start(); err != nil {
			return err
		}
	}
	for wait.Sleep(ctx, statusInterval) {
		status, err := l.admin.GetAdmin().GetStatus(ctx, &keelsonv1.GetStatusRequest{})
		if err == nil && status.NodesDown+status.PartitionsWithoutPrimary == 0 &&
			status.ReconfigurationsTotal >= before.ReconfigurationsTotal+uint64(status.PartitionCount) {
			fmt.Fprintf(l.output, "every partition has a primary %.1f s after the cold start\n", time.Since(start).Seconds())
			return nil
		}
	}
	return fmt.Errorf("wait for primaries after the cold start: %w", ctx.Err())
}

func newSignalStep(after time.Duration, signal syscall.Signal, processes ...*devcluster.Process) localStep {
	return localStep{after, func(context.Context) (err error) {
		for _, process := range processes {
			err = errors.Join(err, process.Signal(signal))
		}
		return err
	}}
}

func (l *localCluster) listRack(rack string) []*devcluster.Process {
	return slices.DeleteFunc(l.cluster.ListProcesses(devcluster.RoleNode), func(node *devcluster.Process) bool { return node.Rack != rack })
}

func (l *localCluster) findManagerLeader(ctx context.Context) (*devcluster.Process, error) {
	address, err := findLeaderAddress(ctx, l.admin.GetAdmin())
	if err != nil {
		return nil, err
	}
	members := l.cluster.ListProcesses(devcluster.RoleManager)
	return members[slices.IndexFunc(members, func(member *devcluster.Process) bool { return member.Address == address })], nil
}

func (l *localCluster) runScenario(ctx context.Context, name string, plan func(context.Context, *localCluster) (localScenario, error)) error {
	if err := waitUntilStable(ctx, l.admin.GetAdmin()); err != nil {
		return err
	}
	scenario, err := plan(ctx, l)
	if err != nil {
		return err
	}
	if scenario.runWithoutLoad != nil {
		fmt.Fprintf(l.output, "\n== %s\n", name)
		return scenario.runWithoutLoad(ctx)
	}
	start := time.Now().Add(startDelay + warmupDuration)
	c := collector{
		cluster: loadgen.Cluster{Endpoints: l.listEndpoints()}, title: name, listenAddress: collectorAddress,
		outputDirectory: filepath.Join(l.outputDirectory, name), start: start, duration: scenario.duration, uploadTimeout: readyTimeout,
		reportWindow: scenario.window, generatorCount: l.generatorCount, faultTexts: scenario.faults,
	}
	for _, process := range l.cluster.ListProcesses(devcluster.RoleManager) {
		c.managerAddresses = append(c.managerAddresses, process.HTTPAddress)
	}
	rate := float64(l.rate) / float64(l.generatorCount)
	load := []string{
		"load", "--collector", collectorAddress, "--start-at", start.Format(time.RFC3339Nano), "--duration", scenario.duration.String(),
		"--warmup", warmupDuration.String(), "--clients", "1", "--rate", fmt.Sprint(rate), "--step-rate", fmt.Sprint(rate / 100),
		"--history-rate", "50", "--history-keys", "8", "--verify-writes",
	}
	for _, fault := range scenario.faults {
		load = append(load, "--fault", fault)
	}
	fmt.Fprintf(l.output, "\n== %s, from %s\n", name, start.Format(time.RFC3339Nano))
	var group errgroup.Group
	group.Go(func() error { return c.collectRun(ctx, l.output) })
	group.Go(func() error { return l.runGenerators(ctx, slices.Concat(load, scenario.loadFlags)...) })
	for _, step := range scenario.steps {
		group.Go(func() error { return runSteps(ctx, start, step) })
	}
	return group.Wait()
}
