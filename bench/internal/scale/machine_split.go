package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/workflow"
)

const (
	// These are times since the start of the phase.
	splitTime, healTime, splitEndTime = 5 * time.Second, 25 * time.Second, 60 * time.Second
	majorityPercent                   = 60
	// deliveryTimeout follows the last charge. An effect that has not reached the ledger by then counts as lost.
	deliveryTimeout = 15 * time.Second
)

func (m *machine) isInMinority(host string) bool {
	return m.findRack(host) >= (m.rackCount*majorityPercent+50)/100
}

// listSide returns those of hosts that are in the minority, or those that are not.
func (m *machine) listSide(isMinority bool, hosts []string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return m.isInMinority(host) != isMinority })
}

// planSplit divides the racks 60 to 40. Meanwhile one machine of each side starts each new workflow with a charge.
func (m *machine) planSplit() machinePhase {
	return machinePhase{
		duration: splitEndTime, window: splitTime, extendRecord: m.chargeWorkflows,
		listFaults: func(release) []string { return []string{healTime.String()} },
		inject: func(ctx context.Context, r release) error {
			others := m.listSide(!m.isInMinority(m.host), slices.Concat(m.nodeHosts, m.managerHosts, []string{m.collectorHost}))
			wait.SleepUntil(ctx, r.Start.Add(splitTime))
			unblock, err := rig.BlockHosts(others, m.basePort, m.basePort+collectorPortOffset-1)
			if err == nil {
				wait.SleepUntil(ctx, r.Start.Add(healTime))
			}
			if err = errors.Join(err, unblock()); m.node == nil {
				return errors.Join(err, m.waitForCharges(ctx, r))
			}
			return err
		},
		evaluate: func(report *Report) error {
			if report.Result.SummarizeRange(splitTime, healTime).ErrorCount == 0 {
				return errors.New("no call failed during the split, so the network was not divided")
			}
			return report.Billing.checkLedger(m.output, m.splitWorkflowCount)
		},
	}
}

// chargeWorkflows starts this machine's charges during the split, and repeats each with its request ID until it succeeds.
func (m *machine) chargeWorkflows(ctx context.Context, r release, record *Record) error {
	side, cents := m.listSide(m.isInMinority(m.host), m.nodeHosts), int64(majorityCents)
	if m.isInMinority(m.host) {
		cents = minorityCents
	}
	name := fmt.Sprint("split-", r.Start.Unix())
	var group errgroup.Group
	for index := slices.Index(side, m.host); index < m.splitWorkflowCount; index += len(side) {
		result := &Charge{WorkflowID: fmt.Sprint(name, "-", index)}
		record.Billing.Charges = append(record.Billing.Charges, result)
		delay := time.Second + (healTime-splitTime-2*time.Second)*time.Duration(index)/time.Duration(m.splitWorkflowCount)
		group.Go(func() error {
			wait.SleepUntil(ctx, r.Start.Add(splitTime+delay))
			return retryUntilSuccess(ctx, 2*splitEndTime, func(ctx context.Context) (err error) {
				result.Status, err = freight.Charge.Call(ctx, m.client, result.WorkflowID, freight.Amount{Cents: cents},
					workflow.WithRequestID(fmt.Sprint("charge-", cents)))
				result.PrecedesHeal = time.Since(r.Start) < healTime
				return err
			})
		})
	}
	err := errors.Join(group.Wait(), m.waitForCharges(ctx, r))
	wait.Sleep(ctx, deliveryTimeout)
	record.Billing.Entries = m.ledger.takeEntries()
	return err
}

// waitForCharges must be called once on every machine, because the collector may have no generator.
func (m *machine) waitForCharges(ctx context.Context, r release) error {
	_, err := m.passBarrier(ctx, fmt.Sprint("charged-", r.Start.Unix()), 2*splitEndTime, nil)
	return err
}
