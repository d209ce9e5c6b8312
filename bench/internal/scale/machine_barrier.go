package scale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/wait"
)

const (
	// releaseDelay lets every machine read the release of a barrier before its start time.
	releaseDelay   = 4 * markerPollInterval
	attemptTimeout = 10 * time.Second
)

// release is the item that the collector stores when the machines may pass a barrier.
type release struct {
	Start time.Time
	// Rate is the load of a node, in operations/s.
	Rate int
	// Leader is the host of the manager leader.
	Leader string
	// FurtherVictim is the node that fails during a repair. If it shares a quorum with the lost rack, it returns.
	FurtherVictim string
	SharesQuorum  bool
}

// retryUntilSuccess returns the last error of attempt if timeout passes or ctx ends.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(timeout); ; {
		bounded, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(bounded)
		cancel()
		if err == nil || time.Now().After(deadline) || !wait.Sleep(ctx, markerPollInterval) {
			return err
		}
	}
}

func (m *machine) formatRunKey(name string) string { return "run/" + m.runName + "/" + name }

func (m *machine) storeValue(ctx context.Context, name, sortKey string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return retryUntilSuccess(ctx, readyTimeout, func(ctx context.Context) error {
		_, err := m.client.Put(ctx, m.formatRunKey(name), sortKey, content)
		return err
	})
}

// waitForValue reads what storeValue has stored with an empty sort key.
func (m *machine) waitForValue(ctx context.Context, name string, timeout time.Duration, value any) error {
	return retryUntilSuccess(ctx, timeout, func(ctx context.Context) error {
		item, err := m.client.Get(ctx, m.formatRunKey(name), "")
		if err != nil || item.Version == 0 {
			return errors.Join(fmt.Errorf("the item %q has not been stored", m.formatRunKey(name)), err)
		}
		return json.Unmarshal(item.Value, value)
	})
}

// passBarrier waits until the machines of all nodes have called it with name, or until timeout, so that a lost machine
// does not end the run. The collector then calls prepare, which may be nil.
func (m *machine) passBarrier(
	ctx context.Context, name string, timeout time.Duration, prepare func(context.Context, *release) error,
) (result release, err error) {
	if err := m.storeValue(ctx, name+"/arrivals", m.host, true); err != nil {
		return result, err
	}
	if !m.isCollector() {
		// A machine without a generator arrives at the start of the previous phase.
		err = m.waitForValue(ctx, name, timeout+max(m.phaseTimeout, m.steadyDuration)+2*uploadTimeout, &result)
		return result, err
	}
	m.waitForArrivals(ctx, name, timeout)
	if prepare != nil {
		if err := prepare(ctx, &result); err != nil {
			return result, err
		}
	}
	logProgress("releasing the barrier %s", name)
	result.Start = time.Now().Add(releaseDelay).Round(0)
	return result, errors.Join(ctx.Err(), m.storeValue(ctx, name, "", result))
}

// waitForArrivals updates m.lostHosts, for which it does not wait.
func (m *machine) waitForArrivals(ctx context.Context, name string, timeout time.Duration) {
	hasArrived := map[string]bool{}
	listMissing := func() []string {
		return slices.DeleteFunc(slices.Clone(m.nodeHosts), func(host string) bool { return hasArrived[host] })
	}
	err := retryUntilSuccess(ctx, timeout, func(ctx context.Context) error {
		for marker, err := range m.client.ScanAll(ctx, m.formatRunKey(name+"/arrivals"), client.ScanOptions{}) {
			if err != nil {
				return err
			}
			hasArrived[marker.SortKey] = true
		}
		if awaited := slices.DeleteFunc(listMissing(), func(host string) bool { return slices.Contains(m.lostHosts, host) }); len(awaited) > 0 {
			return fmt.Errorf("%d machines, among them %s, have not reached the barrier %s", len(awaited), awaited[0], name)
		}
		return nil
	})
	if err != nil {
		logProgress("continuing after %v: %v", timeout, err)
	}
	m.lostHosts = listMissing()
}
