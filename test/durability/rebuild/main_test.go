// Package rebuild_test tests, on real processes, that the loss of the manager's disks neither creates a second cluster
// nor loses what only silent nodes know.
package rebuild_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const (
	timeout = 2 * harness.RecoveryTimeout
	// observationPeriod is the time for which a test requires that something does not happen.
	observationPeriod = 3 * time.Second
)

type admin = keelsonv1connect.AdminServiceClient

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct {
	*harness.Cluster
	t *testing.T
}

// startCluster starts a cluster whose replicas move only when a test asks for it.
func startCluster(t *testing.T, shape devcluster.Shape) *fixture {
	t.Helper()
	t.Parallel()
	shape.RackCount = shape.NodeCount
	return &fixture{t: t, Cluster: harness.Start(t, harness.Options{Shape: shape, ManagerFlags: []string{"--balance-delay", "1h"}})}
}

func (f *fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// connectTo returns a client that learns its routing from nodes only.
func (f *fixture) connectTo(nodes []*harness.Process) *client.Client {
	f.t.Helper()
	connected, err := client.New(listAddresses(nodes))
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func listAddresses(nodes []*harness.Process) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

func listNames(nodes []*harness.Process) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return names
}

// listHolders returns the voters of the first partition of table, once it has a primary and three of them.
func (f *fixture) listHolders(table string) (holders []*harness.Process) {
	f.t.Helper()
	f.WaitUntil(timeout, table+" is healthy", func() error {
		description, err := harness.TryAdmin(f.Cluster, admin.DescribePartition, &keelsonv1.DescribePartitionRequest{Table: table})
		if err != nil || description.Health != keelsonv1.PartitionHealth_PARTITION_HEALTH_HEALTHY {
			return errors.Join(fmt.Errorf("the partition is {%v}", description), err)
		}
		for _, replica := range description.Replicas {
			holders = append(holders, f.FindProcess(replica.Node))
		}
		return nil
	})
	return holders
}

func (f *fixture) writeItems(store *client.Client, prefix string, count int) {
	f.t.Helper()
	for index := range count {
		_, err := store.Put(f.newContext(), fmt.Sprint(prefix, index), "", []byte(prefix))
		testutil.RequireNoError(f.t, err)
	}
}

func (f *fixture) requireItems(store *client.Client, prefix string, count int) {
	f.t.Helper()
	lostCount := 0
	for index := range count {
		item, err := store.Get(f.newContext(), fmt.Sprint(prefix, index), "")
		testutil.RequireNoError(f.t, err)
		if string(item.Value) != prefix {
			lostCount++
		}
	}
	if lostCount > 0 {
		f.t.Fatalf("%d of the %d acknowledged items %q are lost", lostCount, count, prefix)
	}
}

// requireUnavailable requires that a read gets no answer, neither an item nor the absence of the item or its table.
func (f *fixture) requireUnavailable(store *client.Client, key string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), observationPeriod)
	defer cancel()
	item, err := store.Get(ctx, key, "")
	if !errors.Is(err, client.ErrDeadlineExceeded) && !errors.Is(err, client.ErrUnavailable) {
		f.t.Fatalf("the read of the acknowledged item %q returned version %d and the error %v, expected no answer", key, item.Version, err)
	}
}

func (f *fixture) eraseProcesses(processes ...*harness.Process) {
	f.Kill(processes...)
	for _, process := range processes {
		f.WipeData(process)
	}
}

// startRebuild starts the erased members, and returns once the new generation has a leader.
func (f *fixture) startRebuild(running []*harness.Process) {
	f.t.Helper()
	f.StartProcesses(f.ListManagers()...)
	f.waitForStatus("the status asks for a rebuild", (*keelsonv1.GetStatusResponse).GetRebuildRequired)
	f.WaitUntil(timeout, "the rebuild starts", func() error { return f.runRebuild(running, "--wait=false") })
}

func (f *fixture) runRebuild(running []*harness.Process, flags ...string) error {
	arguments := []string{"manager", "rebuild", "--yes", "--endpoints", strings.Join(listAddresses(running), ",")}
	_, err := f.RunCommand(f.newContext(), append(arguments, flags...)...)
	return err
}

// continueWithout names nodes as missing, and does not wait for partitions that need them.
func (f *fixture) continueWithout(running, missing []*harness.Process, flags ...string) {
	f.t.Helper()
	flags = append(flags, "--wait=false", "--timeout", timeout.String(), "--missing", strings.Join(listNames(missing), ","))
	testutil.RequireNoError(f.t, f.runRebuild(running, flags...))
}

func (f *fixture) waitForStatus(description string, isExpected func(*keelsonv1.GetStatusResponse) bool) *keelsonv1.GetStatusResponse {
	f.t.Helper()
	return f.WaitForStatus(timeout, description, isExpected)
}

// waitForOutcome returns the status once the rebuild waits for exactly the given nodes, or has ended without them.
func (f *fixture) waitForOutcome(awaited []*harness.Process) *keelsonv1.GetStatusResponse {
	f.t.Helper()
	return f.waitForStatus("the rebuild waits or ends", func(status *keelsonv1.GetStatusResponse) bool {
		hasEnded := status.Generation != "" && len(status.Warnings) == 0
		return hasEnded || slices.Equal(status.RebuildAwaitedNodes, listNames(awaited))
	})
}

// requireOnlyWarning requires that the status names the awaited nodes, and has no unrelated warning.
func (f *fixture) requireOnlyWarning(status *keelsonv1.GetStatusResponse, awaited []*harness.Process) {
	f.t.Helper()
	if len(status.Warnings) != 1 || !strings.Contains(status.Warnings[0], ": "+strings.Join(listNames(awaited), ", ")+".") {
		f.t.Fatalf("the warnings are %q, expected one that names %v", status.Warnings, awaited)
	}
}
