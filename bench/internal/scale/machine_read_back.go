package scale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// readBackPhase is the only phase that is not in machinePhases, because it has no load.
const readBackPhase = "read-back"

// readBackResult is that of one machine.
type readBackResult struct {
	ShipmentCount int64
	Failure       string
}

// readBackPreload reads every preloaded item. Each machine reads those whose primary it has.
func (m *machine) readBackPreload(ctx context.Context, name string) error {
	released, err := m.passBarrier(ctx, name, time.Minute, m.assignPartitions)
	if err != nil {
		return err
	}
	wait.SleepUntil(ctx, released.Start)
	if m.node != nil {
		var result readBackResult
		if result.ShipmentCount, err = m.readBackPartitions(ctx); err != nil {
			result.Failure = err.Error()
		}
		err = errors.Join(err, m.storeValue(ctx, name+"/results", m.host, result))
	}
	_, barrierErr := m.passBarrier(ctx, name+"/ended", m.phaseTimeout, nil)
	if err = errors.Join(err, barrierErr); m.isCollector() {
		err = errors.Join(err, m.reportReadBack(ctx, name, released.Start))
	}
	return err
}

func (m *machine) readBackPartitions(ctx context.Context) (shipmentCount int64, _ error) {
	isAssigned, err := m.fetchAssignment(ctx)
	if err != nil {
		return 0, err
	}
	workload, err := loadgen.NewWorkload(m.newDataSet().plan.Parameters)
	if err != nil {
		return 0, err
	}
	options := loadgen.KeyPassOptions{Concurrency: machinePreloadConcurrency, IsSelected: isAssigned}
	return loadgen.VerifyPreload(ctx, workload, []loadgen.Target{loadgen.NewNativeTarget(m.client)}, options)
}

func (m *machine) reportReadBack(ctx context.Context, name string, start time.Time) error {
	var shipmentCount int64
	var failures []string
	for item, err := range m.client.ScanAll(ctx, m.formatRunKey(name+"/results"), client.ScanOptions{}) {
		var result readBackResult
		if err == nil {
			err = json.Unmarshal(item.Value, &result)
		}
		if err != nil {
			return fmt.Errorf("read the results of %s: %w", name, err)
		}
		if shipmentCount += result.ShipmentCount; result.Failure != "" && len(failures) < maxFailureCount {
			failures = append(failures, result.Failure)
		}
	}
	expectedCount := int64(m.shipmentCount * len(m.nodeHosts))
	fmt.Fprintf(m.output, "\n== %s\nevery preloaded item of %d shipments read back within %.0f s\n", name, shipmentCount, time.Since(start).Seconds())
	if shipmentCount != expectedCount {
		return fmt.Errorf("%d shipments were read back, expected %d: %q", shipmentCount, expectedCount, failures)
	}
	return nil
}
