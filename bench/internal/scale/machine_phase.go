package scale

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// uploadTimeout bounds the wait for the generators' records after a phase.
	uploadTimeout     = 3 * time.Minute
	redundancyTimeout = 20 * time.Second
	rampWindow        = 15 * time.Second
	// maxHeldP99 is the highest p99 of a rate that the machines carry.
	maxHeldP99 = loadgen.Milliseconds(1000)
)

// machinePhase is a load on all machines. Each function may be nil, and gets a release whose Start is that of the
// measurement.
type machinePhase struct {
	duration, window time.Duration
	// rates, if set, replace --rate-per-node for one window each.
	rates []int
	// isEcho replaces the calls to the cluster by those of an echoClient.
	isEcho bool
	// prepare runs on the collector before the release.
	prepare func(context.Context, *release) error
	// listFaults returns values of --fault.
	listFaults func(release) []string
	// inject runs on every machine. If the phase has operate, its context ends with that.
	inject func(context.Context, release) error
	// operate runs on the collector. The load ends soon after it, and duration is its timeout.
	operate func(context.Context, release) error
	// extendRecord runs beside each generator, and evaluate on the collector after the phase.
	extendRecord func(context.Context, release, *Record) error
	evaluate     func(*Report) error
}

var machinePhases = map[string]func(*machine) machinePhase{
	"ramp": func(m *machine) machinePhase {
		return machinePhase{duration: time.Duration(len(m.rampRates)) * rampWindow, window: rampWindow, rates: m.rampRates, evaluate: m.limitRate}
	},
	"echo": (*machine).planEcho,
	"overload": func(m *machine) machinePhase {
		rates := []int{m.rate * 5 / 4, m.rate * 3 / 2, m.rate * 2, m.rate, m.rate}
		return machinePhase{duration: time.Duration(len(rates)) * rampWindow, window: rampWindow, rates: rates}
	},
	"steady": func(m *machine) machinePhase {
		return machinePhase{duration: m.steadyDuration, window: min(m.steadyDuration, 30*time.Second), evaluate: requireNoErrors}
	},
	"rack-loss":   func(m *machine) machinePhase { return m.planRackLoss(false) },
	"leader-loss": func(m *machine) machinePhase { return m.planRackLoss(true) },
	"upgrade":     (*machine).planUpgrade,
	"split":       (*machine).planSplit,
	"repair":      (*machine).planRepair,
}

// faultPhases need every node.
var faultPhases = []string{"rack-loss", "leader-loss", "upgrade", "split", "repair"}

// limitRate lowers the rate of the later phases to the highest of the ramp that the machines have carried, or to its first.
func (m *machine) limitRate(report *Report) error {
	heldRate := m.rampRates[0]
	for index, rate := range m.rampRates {
		if begin := time.Duration(index) * rampWindow; report.Result.SummarizeRange(begin, begin+rampWindow).P99 <= maxHeldP99 {
			heldRate = max(heldRate, rate)
		}
	}
	m.rate = min(m.rate, heldRate)
	return nil
}

// waitForRedundancy continues after redundancyTimeout. It does not wait for load balancing, which always moves some
// primaries among many unequal machines.
func (m *machine) waitForRedundancy(ctx context.Context) {
	if err := retryUntilSuccess(ctx, redundancyTimeout, m.checkRedundancy); err != nil {
		logProgress("continuing although %v", err)
	}
}

func (m *machine) checkRedundancy(ctx context.Context) error {
	status, err := m.client.GetAdmin().GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if status.GetPartitionsUnderReplicated() > 0 || status.GetPartitionsWithoutPrimary() > 0 {
		return fmt.Errorf("%d partitions are under-replicated, and %d have no primary", status.PartitionsUnderReplicated, status.PartitionsWithoutPrimary)
	}
	return err
}

func requireNoErrors(report *Report) error {
	if count := report.Result.Summarize().ErrorCount; count > 0 {
		return fmt.Errorf("%d calls failed, expected none", count)
	}
	return nil
}

func (m *machine) runPhase(ctx context.Context, name string, phase machinePhase) error {
	released, err := m.passBarrier(ctx, name, time.Minute, func(ctx context.Context, r *release) error {
		m.waitForRedundancy(ctx)
		r.Rate = m.rate
		return retryUntilSuccess(ctx, readyTimeout, func(ctx context.Context) error {
			address, err := findLeaderAddress(ctx, m.client.GetAdmin())
			r.Leader, _, _ = net.SplitHostPort(address) // The manager has validated the address.
			if err != nil || phase.prepare == nil {
				return err
			}
			return phase.prepare(ctx, r)
		})
	})
	if err != nil {
		return err
	}
	m.rate, released.Start = released.Rate, released.Start.Add(m.warmup)
	if m.epoch.IsZero() {
		m.epoch = released.Start
	}
	var faults []string
	if phase.listFaults != nil {
		faults = phase.listFaults(released)
	}
	running, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var group errgroup.Group
	if phase.operate != nil {
		group.Go(func() error {
			defer stopLoad()
			return m.waitForOperation(ctx, name, phase, released)
		})
	}
	if phase.inject != nil {
		group.Go(func() error { return phase.inject(running, released) })
	}
	if m.node != nil {
		g := m.newGenerator(phase, released, faults)
		if phase.isEcho {
			echo := newEchoClient(m.formatAddresses(echoPortOffset, m.nodeHosts...))
			defer echo.closeConnections()
			g.workload, g.stepRate, g.historyRate, g.verifiesWrites = echo.newWorkload(), 0, 0, false
		}
		context.AfterFunc(running, func() { g.plan.Stop.Store(true) })
		group.Go(func() error { return g.runAndUpload(ctx) })
	}
	if m.isCollector() {
		err = m.collectPhase(ctx, phase, &collector{title: name, start: released.Start, faultTexts: faults, stopped: running.Done()})
	}
	return errors.Join(err, group.Wait())
}

// waitForOperation returns on all machines soon after phase.operate has returned on the collector.
func (m *machine) waitForOperation(ctx context.Context, name string, phase machinePhase, released release) error {
	bounded, cancel := context.WithDeadline(ctx, released.Start.Add(phase.duration))
	defer cancel()
	if !m.isCollector() {
		// The polls of all machines go to one node, beside its load.
		const maxPollRate = 200
		for {
			err := m.waitForValue(bounded, name+"/finished", 0, new(bool))
			if err == nil || !wait.Sleep(bounded, max(markerPollInterval, time.Second*time.Duration(len(m.nodeHosts))/maxPollRate)) {
				return err
			}
		}
	}
	return errors.Join(phase.operate(bounded, released), m.storeValue(ctx, name+"/finished", "", true))
}

func (m *machine) newGenerator(phase machinePhase, released release, faults []string) *generator {
	g := &generator{
		dataSet: m.newDataSet(), faultTexts: faults, collectorAddress: m.formatAddresses(collectorPortOffset, m.collectorHost)[0],
		stepRate: float64(m.rate) / 100, historyKeyCount: 2, historyRate: 10, verifiesWrites: true, finalTimeout: time.Minute,
		client: m.client, usage: m.newUsageSampler(),
	}
	g.plan.Epoch = m.epoch
	g.plan.Options = loadgen.Options{Rate: float64(m.rate), Start: released.Start, Warmup: m.warmup, Duration: phase.duration, Stop: &atomic.Bool{}}
	for index, rate := range phase.rates {
		g.plan.Rate = float64(phase.rates[0])
		g.plan.RateChanges = append(g.plan.RateChanges, loadgen.RateChange{After: time.Duration(index) * phase.window, Rate: float64(rate)})
	}
	if phase.extendRecord != nil {
		g.extendRecord = func(ctx context.Context, record *Record) error { return phase.extendRecord(ctx, released, record) }
	}
	return g
}

func (m *machine) collectPhase(ctx context.Context, phase machinePhase, c *collector) error {
	c.cluster, c.generatorCount = loadgen.Cluster{Endpoints: m.listEndpoints()}, len(m.nodeHosts)-len(m.lostHosts)
	c.listenAddress, c.outputDirectory = m.formatAddresses(collectorPortOffset, m.host)[0], filepath.Join(m.outputDirectory, c.title)
	c.duration, c.reportWindow, c.uploadTimeout = phase.duration, phase.window, uploadTimeout
	c.managerAddresses = m.formatAddresses(managerPortOffset+1, m.managerHosts...)
	fmt.Fprintf(m.output, "\n== %s, --rate-per-node %d, from %s\n", c.title, m.rate, c.start.Format(time.RFC3339Nano))
	err := c.collectRun(ctx, m.output)
	if phase.evaluate != nil && c.report != nil && c.report.Result != nil {
		err = errors.Join(err, phase.evaluate(c.report))
	}
	return err
}

func findLeaderAddress(ctx context.Context, admin client.Admin) (string, error) {
	response, err := admin.ListManagers(ctx, &keelsonv1.ListManagersRequest{})
	for _, member := range response.GetManagers() {
		if member.Leader {
			return member.Address, nil
		}
	}
	return "", errors.Join(errors.New("the manager has no leader"), err)
}
