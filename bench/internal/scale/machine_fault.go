package scale

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// Times since the start of a phase.
const (
	rackLossTime, rackReturnTime = 4 * time.Second, 12 * time.Second
	// The time before repairLossTime gives the usual latency.
	repairLossTime, furtherLossTime = 20 * time.Second, 45 * time.Second
)

const (
	removalDelay = 4 * time.Second
	// quorumPauseDuration leaves time for a failover within the timeout of a call.
	quorumPauseDuration = 3 * time.Second
)

func formatFault(after time.Duration, victims ...string) string {
	return after.String() + "=" + strings.Join(victims, ",")
}

// runSteps runs steps in their order, each at its time after start.
func runSteps(ctx context.Context, start time.Time, steps ...localStep) error {
	for _, step := range steps {
		if !wait.SleepUntil(ctx, start.Add(step.after)) {
			return ctx.Err()
		}
		if err := step.action(ctx); err != nil {
			return err
		}
	}
	return nil
}

// listRackWithoutManager prefers the rack of the last node, which is among the largest.
func (m *machine) listRackWithoutManager() []string {
	rack := (len(m.nodeHosts) - 1) % m.rackCount
	for slices.ContainsFunc(m.managerHosts, func(host string) bool { return m.findRack(host) == rack }) {
		rack = (rack + m.rackCount - 1) % m.rackCount
	}
	return m.listRack(rack)
}

func (m *machine) planRackLoss(includesLeader bool) machinePhase {
	listVictims := func(r release) []string {
		if rack := m.findRack(r.Leader); includesLeader && rack >= 0 {
			return m.listRack(rack)
		}
		return m.listRackWithoutManager()
	}
	var firstLeader string
	return machinePhase{
		duration: rackReturnTime, window: time.Second,
		prepare: func(_ context.Context, r *release) error {
			firstLeader = r.Leader
			return nil
		},
		evaluate: func(*Report) error {
			ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
			defer cancel()
			address, err := findLeaderAddress(ctx, m.client.GetAdmin())
			if includesLeader && address == m.formatAddresses(managerPortOffset, firstLeader)[0] {
				return fmt.Errorf("%s is still the manager leader, so its machine has not injected the fault", firstLeader)
			}
			return err
		},
		listFaults: func(r release) []string { return []string{formatFault(rackLossTime, listVictims(r)...)} },
		inject: func(ctx context.Context, r release) error {
			var victims []*devcluster.Process
			if slices.Contains(listVictims(r), m.host) {
				victims = append(victims, m.node)
			}
			if includesLeader && m.host == r.Leader {
				victims = append(victims, m.manager)
			}
			return runSteps(ctx, r.Start,
				newSignalStep(rackLossTime, syscall.SIGSTOP, victims...), newSignalStep(rackReturnTime, syscall.SIGCONT, victims...))
		},
	}
}

func (m *machine) planRepair() machinePhase {
	rack := m.listRackWithoutManager()
	return machinePhase{
		duration: m.phaseTimeout, window: 10 * time.Second, prepare: m.chooseFurtherVictim, operate: m.repairVictims, evaluate: m.evaluateRepair,
		listFaults: func(r release) []string {
			return []string{formatFault(repairLossTime, rack...), formatFault(furtherLossTime, r.FurtherVictim)}
		},
		inject: func(ctx context.Context, r release) error {
			var steps []localStep
			if slices.Contains(rack, m.host) {
				steps = append(steps, newSignalStep(repairLossTime, syscall.SIGSTOP, m.node))
			} else if m.host == r.FurtherVictim {
				steps = append(steps, newSignalStep(furtherLossTime, syscall.SIGSTOP, m.node))
				if r.SharesQuorum {
					steps = append(steps, newSignalStep(furtherLossTime+quorumPauseDuration, syscall.SIGCONT, m.node))
				}
			}
			return runSteps(ctx, r.Start, steps...)
		},
	}
}

// chooseFurtherVictim takes the node that shares the fewest loaded partitions with the rack. A shared partition loses its
// quorum, so it must refuse calls until that node returns.
func (m *machine) chooseFurtherVictim(ctx context.Context, r *release) error {
	layout, err := m.client.GetLayout(ctx)
	rack, sharedCounts := m.listRackWithoutManager(), map[string]int{}
	isInRack := func(host string) bool { return slices.Contains(rack, host) }
	for _, route := range layout.Routes {
		if slices.ContainsFunc(route.Voters, isInRack) {
			for _, voter := range route.Voters {
				sharedCounts[voter]++
			}
		}
	}
	survivors := slices.DeleteFunc(slices.Clone(m.nodeHosts), isInRack)
	slices.Reverse(survivors) // The first nodes are the collector's endpoints.
	r.FurtherVictim = slices.MinFunc(survivors, func(a, b string) int { return sharedCounts[a] - sharedCounts[b] })
	r.SharesQuorum = sharedCounts[r.FurtherVictim] > 0
	return err
}

// repairVictims removes the lost nodes and waits for full redundancy.
func (m *machine) repairVictims(ctx context.Context, r release) error {
	newRemovalStep := func(lossTime time.Duration, hosts ...string) localStep {
		argv := append([]string{m.binary, "node", "remove", "--yes", "--endpoints", strings.Join(m.listEndpoints(), ",")}, hosts...)
		return localStep{lossTime + removalDelay, func(ctx context.Context) error { return runProgram(ctx, argv...) }}
	}
	steps := []localStep{newRemovalStep(repairLossTime, m.listRackWithoutManager()...)}
	if r.SharesQuorum {
		fmt.Fprintf(m.output, "every node shares a quorum with the rack, so %s returns after %v\n", r.FurtherVictim, quorumPauseDuration)
	} else {
		steps = append(steps, newRemovalStep(furtherLossTime, r.FurtherVictim))
	}
	if err := runSteps(ctx, r.Start, steps...); err != nil {
		return err
	}
	wait.SleepUntil(ctx, r.Start.Add(furtherLossTime+2*removalDelay))
	// The monitor must also sample the end of the repair.
	defer wait.Sleep(ctx, time.Second)
	return retryUntilSuccess(ctx, m.phaseTimeout, m.checkRedundancy)
}

func (m *machine) evaluateRepair(report *Report) error {
	for _, class := range []loadgen.Class{loadgen.ClassRead, loadgen.ClassWrite} {
		usual := report.Result.SummarizeRange(0, repairLossTime-time.Second, class).P99
		during := report.Result.SummarizeRange(repairLossTime+removalDelay, report.Duration, class).P99
		fmt.Fprintf(m.output, "%s p99 during the repair: %v, %.1f times the usual\n", class, during, during/usual)
	}
	return requireNoErrors(report)
}
