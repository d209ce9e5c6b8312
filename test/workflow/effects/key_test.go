// Package effects_test checks that an idempotency key names one effect whatever is rolled back, and that no
// acknowledged message vanishes.
package effects_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

func TestMain(m *testing.M) { harness.Main(m) }

// snapshotCluster copies the directories of all servers while they are stopped. The returned function puts the copies back.
func snapshotCluster(f *account.Fixture) (restore func()) {
	servers := f.ListServers()
	f.Kill(servers...)
	var snapshots []string
	for _, server := range servers {
		snapshots = append(snapshots, f.SnapshotData(server))
	}
	f.StartProcesses(servers...)
	f.WaitUntilHealthy()
	return func() {
		f.Kill(servers...)
		for index, server := range servers {
			f.RollBackData(server, snapshots[index])
		}
		f.StartProcesses(servers...)
		f.WaitUntilHealthy()
	}
}

func TestRestoredClusterReusesNoKey(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	restore := snapshotCluster(f)
	// The two histories write several log positions each, so they overlap even if one has an extra failover.
	const chargeCount = 8
	chargeAll := func(firstCents int64) {
		for cents := firstCents; cents < firstCents+chargeCount; cents++ {
			f.CallAccount("account", "", account.Command{Cents: cents})
			f.WaitForKey(cents)
		}
	}
	chargeAll(100)
	restore()
	chargeAll(200)
	chargeAll(100)
	centsByKey := map[string]int64{}
	for _, delivery := range f.TakeDeliveries() {
		if earlier, exists := centsByKey[delivery.IdempotencyKey]; exists && earlier != delivery.Cents {
			t.Fatalf("key %s names a charge of %d cents and one of %d cents", delivery.IdempotencyKey, earlier, delivery.Cents)
		}
		centsByKey[delivery.IdempotencyKey] = delivery.Cents
	}
}

// storeCharges stores a timer, a message, a delayed message and a message that is forwarded to another workflow, and
// returns their amounts. None of them has run, and the worker is stopped.
func storeCharges(f *account.Fixture) []int64 {
	timerCents := int64(1000)
	for delay := time.Second; ; delay *= 2 {
		timerCents++
		f.CallAccount("timer", "", account.Command{Cents: timerCents, TimerDelay: delay})
		f.StopWorker()
		if f.DescribeAccount("timer").TimerCount > 0 {
			break
		}
		f.StartWorker()
	}
	f.SendCommand("message", 0, account.Command{Cents: 1})
	f.SendCommand("delayed", time.Millisecond, account.Command{Cents: 2})
	f.SendCommand("sender", 0, account.Command{Cents: 3, Receiver: "receiver"})
	return []int64{timerCents, 1, 2, 3}
}

// runCharges runs the worker until all amounts are delivered, and returns their keys.
func runCharges(f *account.Fixture, amounts []int64) []string {
	f.TakeDeliveries()
	f.StartWorker()
	defer f.StopWorker()
	var keys []string
	for _, cents := range amounts {
		keys = append(keys, f.WaitForKey(cents))
	}
	return keys
}

func requireSameKeys(t *testing.T, first, second []string) {
	t.Helper()
	if !slices.Equal(first, second) {
		t.Fatalf("stored timers and messages were billed under the keys %q, and again under %q", first, second)
	}
}

func TestForcedRecoveryRepeatsKeys(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	amounts := storeCharges(f)
	// The primary has every acknowledged write, unless it has just been replaced.
	var survivor *harness.Process
	f.WaitUntil(account.Timeout, "all replicas have the same log", func() error {
		survivor = f.FindPrimary(0)
		replicas := f.DescribePartition(0).Replicas
		if slices.ContainsFunc(replicas, func(replica *keelsonv1.ReplicaInfo) bool { return replica.LastIndex != replicas[0].LastIndex }) {
			return errors.New("their last indexes differ")
		}
		return nil
	})
	f.Kill(survivor)
	first := runCharges(f, amounts)
	f.Kill(f.ListNodes()...)
	f.StartProcesses(survivor)
	f.RunConfirmed("partition", "force-recover", "0")
	requireSameKeys(t, first, runCharges(f, amounts))
}

func TestBusinessKeySurvivesRestore(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	restore := snapshotCluster(f)
	f.CallAccount("account", "", account.Command{Cents: 1, BusinessKey: "invoice-1"})
	first := f.WaitForKey(1)
	restore()
	f.CallAccount("account", "", account.Command{Cents: 2, BusinessKey: "invoice-1"})
	f.CallAccount("account", "", account.Command{Cents: 3, BusinessKey: "invoice-2"})
	f.CallAccount("other", "", account.Command{Cents: 4, BusinessKey: "invoice-1"})
	if keys := []string{f.WaitForKey(2), f.WaitForKey(3), f.WaitForKey(4)}; keys[0] != first || slices.Contains(keys[1:], first) {
		t.Fatalf("the keys are %q, expected that only the first is %q", keys, first)
	}
}
