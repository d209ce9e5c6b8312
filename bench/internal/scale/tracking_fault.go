package scale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// maxFaultDuration bounds the wait for the fault together with the repair.
	maxFaultDuration = 2 * time.Hour
	// failoverDuration follows the manager's verdict. The removal comes after it, so that it affects no failover.
	failoverDuration = 10 * time.Second
	// readBackConcurrency is that of each generator. A repair's load writes some 100,000 shipments.
	readBackConcurrency = 256
)

func (b *trackingBenchmark) isVictim(member server) bool {
	return member.isNode() && member.rack == b.faultRack
}

func (b *trackingBenchmark) isSurvivor(member server) bool {
	return member.isNode() && member.rack != b.faultRack
}

// measureFault measures the usual latency for --duration, then the failover, and then the repair.
func (b *trackingBenchmark) measureFault(ctx context.Context) error {
	if !slices.ContainsFunc(b.servers, b.isVictim) {
		return fmt.Errorf("no node is in --fault-rack %q", b.faultRack)
	}
	ctx, cancel := context.WithTimeout(ctx, b.duration+maxFaultDuration)
	defer cancel()
	generators, run, err := b.startRun(ctx, b.rates[0], b.duration+maxFaultDuration)
	if err != nil {
		return err
	}
	verdictTime, err := b.waitForFault(generators.running)
	for _, input := range generators.inputs {
		err = errors.Join(err, json.NewEncoder(input).Encode(verdictTime))
	}
	if err != nil {
		return err
	}
	survivors := slices.DeleteFunc(slices.Clone(b.servers), func(member server) bool { return !b.isSurvivor(member) })
	var repair usageInterval
	if repair.begin, err = b.sampleUsage(generators.running, verdictTime.Add(failoverDuration), survivors); err != nil {
		return err
	}
	if b.name == benchmarkRepair {
		if err := b.replaceVictims(generators.running); err != nil {
			return err
		}
		if repair.end, err = b.sampleUsage(generators.running, time.Now(), survivors); err != nil {
			return err
		}
	}
	if run.generatorOutput, err = generators.waitForOutput(); err != nil {
		return err
	}
	b.writeRun(run)
	b.writeFault(run, repair)
	return run.Result.CheckAnswers()
}

// waitForFault stops the victims if they are local, and returns the time at which the manager lists them all as down.
func (b *trackingBenchmark) waitForFault(ctx context.Context) (time.Time, error) {
	logProgress("ready for the fault: waiting until %s is down", b.faultRack)
	for _, member := range b.servers {
		if b.isVictim(member) && b.isLocal() {
			if err := b.processes[member.address].Signal(syscall.SIGSTOP); err != nil {
				return time.Time{}, err
			}
		}
	}
	for wait.Sleep(ctx, statusInterval) {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		response, err := b.admin.GetAdmin().ListNodes(attempt, &keelsonv1.ListNodesRequest{})
		cancel()
		isAlive := func(node *keelsonv1.NodeInfo) bool { return node.Rack == b.faultRack && node.State != "down" }
		if err == nil && !slices.ContainsFunc(response.Nodes, isAlive) {
			logProgress("%s is down", b.faultRack)
			return time.Now(), nil
		}
	}
	return time.Time{}, fmt.Errorf("wait until %s is down: %w", b.faultRack, context.Cause(ctx))
}

// replaceVictims removes the victims and waits until every partition has all of its replicas.
func (b *trackingBenchmark) replaceVictims(ctx context.Context) error {
	const pollsPerReport = 100
	for _, member := range b.servers {
		if b.isVictim(member) && b.loadShareIndex == 0 {
			if _, err := b.admin.GetAdmin().RemoveNode(ctx, &keelsonv1.RemoveNodeRequest{Node: member.name}); err != nil {
				return fmt.Errorf("remove %s: %w", member.name, err)
			}
		}
	}
	for pollCount := 0; wait.Sleep(ctx, statusInterval); pollCount++ {
		status, err := b.admin.GetAdmin().GetStatus(ctx, &keelsonv1.GetStatusRequest{})
		if err == nil && status.PartitionsUnderReplicated == 0 {
			return nil
		}
		if err == nil && pollCount%pollsPerReport == 0 {
			logProgress("repair: %d partitions under-replicated, %d copies active", status.PartitionsUnderReplicated, status.CopiesActive)
		}
	}
	return fmt.Errorf("wait for the repair: %w", context.Cause(ctx))
}

// victimCall is a call to a partition whose primary was on a victim when the load began.
type victimCall struct {
	start, end time.Time
	hasFailed  bool
}

// runFaultLoad runs the load until the end of input, and then reads every written shipment back.
func (p *generatorPlan) runFaultLoad(
	ctx context.Context, workload loadgen.Workload, cluster loadgen.Cluster, targets []loadgen.Target, input *json.Decoder,
) (*generatorOutput, error) {
	native, err := cluster.NewClient()
	if err != nil {
		return nil, err
	}
	defer native.Close()
	layout, err := native.SelectTable(p.Table).GetLayout(ctx)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	var calls []victimCall
	var verdictTime time.Time
	var stop atomic.Bool
	go func() {
		for next := (time.Time{}); input.Decode(&next) == nil; {
			mutex.Lock()
			verdictTime = next
			mutex.Unlock()
		}
		stop.Store(true)
	}()
	observed := make([]loadgen.Target, len(targets))
	for index, target := range targets {
		observed[index] = observedTarget{target, func(partitionKey string, start time.Time, err error) {
			if slices.Contains(p.Victims, layout.FindRoute(partitionKey).Primary) {
				mutex.Lock()
				defer mutex.Unlock()
				if verdictTime.IsZero() || start.Sub(verdictTime) < failoverDuration {
					calls = append(calls, victimCall{start, time.Now(), err != nil})
				}
			}
		}}
	}
	output, err := p.runLoad(ctx, workload, observed, &stop)
	if err != nil {
		return nil, err
	}
	mutex.Lock()
	output.FaultTime, output.Affected = selectAffectedCalls(calls, verdictTime)
	mutex.Unlock()
	output.VerifiedKeyCount, err = loadgen.VerifyWrites(ctx, workload, targets, readBackConcurrency)
	return output, err
}

// selectAffectedCalls derives the time of the fault from calls, which are ordered by their end: it begins the longest
// interval without a success among those that begin shortly before verdictTime. So the fault needs no schedule.
func selectAffectedCalls(calls []victimCall, verdictTime time.Time) (faultTime time.Time, affected AffectedCalls) {
	var previous time.Time
	var longestGap time.Duration
	recordGap := func(end time.Time) {
		if age := verdictTime.Sub(previous); age > 0 && age < failoverDuration && end.Sub(previous) > longestGap {
			faultTime, longestGap = previous, end.Sub(previous)
		}
		previous = end
	}
	for _, call := range calls {
		if !call.hasFailed {
			recordGap(call.end)
		}
	}
	recordGap(verdictTime) // No call may succeed after the fault.
	for _, call := range calls {
		if call.end.After(faultTime) && call.start.Sub(faultTime) <= affectedWindow {
			affected.addCall(call.end.Sub(call.start), call.hasFailed)
		}
	}
	return faultTime, affected
}
