package fault_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness"
)

func callShipment(t *testing.T, store *client.Client, id, method, input string) freight.Status {
	t.Helper()
	result, err := store.Call(t.Context(), client.Message{Type: freight.ShipmentType, ID: id, Method: method, Input: []byte(input)})
	testutil.RequireNoError(t, err)
	var status freight.Status
	testutil.RequireNoError(t, json.Unmarshal(result.Output, &status))
	return status
}

// requireLogOffset requires that the last line of a log has a time near the true time plus offset.
func requireLogOffset(t *testing.T, process *harness.Process, offset time.Duration) {
	t.Helper()
	var line struct{ Time time.Time }
	testutil.RequireNoError(t, json.Unmarshal([]byte(process.ReadLogTail(1)), &line))
	if actual := time.Until(line.Time); (actual - offset).Abs() > 5*time.Minute {
		t.Fatalf("the clock of %s has the offset %v, expected %v", process, actual, offset)
	}
}

func TestWallClockStepsChangeNoAnswer(t *testing.T) {
	shape := singlePartition
	shape.WorkerCount = 1
	cluster := startCluster(t, harness.Options{Shape: shape})
	store, load := cluster.NewClient(), cluster.StartLoad(verify.Options{})
	callShipment(t, store, "distant", "invoice", `{"cents": 1, "delay_ms": 1800000}`)
	increment := client.Write{PartitionKey: "counter", RequestID: "once", Mutations: []client.Mutation{client.Increment("", 1)}}
	requireNothingExpired := func() {
		if result, err := store.Write(t.Context(), increment); err != nil || result.Counters[0] != 1 {
			t.Fatalf("a repeated increment returned %+v and error %v", result, err)
		}
		if status := callShipment(t, store, "distant", "get", ""); status.BilledCents != 0 {
			t.Fatal("a timer fired 30 minutes early")
		}
	}
	requireNothingExpired()

	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		start, before := load.GetTime(), cluster.GetStatus()
		primary, leader := cluster.FindPrimary(0), cluster.FindManagerLeader()
		faultTargets := append(cluster.ListProcesses(devcluster.RoleWorker), primary, leader)
		for _, faultTarget := range faultTargets {
			cluster.SetClockOffset(faultTarget, offset)
			load.WaitForProgress()
		}
		id := fmt.Sprint("near", offset)
		callShipment(t, store, id, "invoice", `{"cents": 1, "delay_ms": 1500}`)
		cluster.WaitUntil(harness.RecoveryTimeout, "a due timer fires", func() error {
			if status := callShipment(t, store, id, "get", ""); status.BilledCents != 1 {
				return fmt.Errorf("status is %+v", status)
			}
			return nil
		})
		requireNothingExpired()
		requireNoFailedOperation(t, load, start)
		if after := cluster.GetStatus(); after.NodesDown > 0 || after.CopiesTotal != before.CopiesTotal {
			t.Fatalf("status after the clock step is {%v}", after)
		}

		// The node with the wrong clock becomes primary again, and then a manager with a wrong clock replaces it.
		movePrimary(cluster, 0, cluster.ListVoters(0)[1])
		movePrimary(cluster, 0, primary)
		load.WaitForProgress()
		requireLogOffset(t, primary, offset)
		requireNothingExpired()
		cluster.Pause(primary)
		load.WaitForProgress()
		requireNothingExpired()
		cluster.Resume(primary)
		for _, faultTarget := range faultTargets {
			cluster.SetClockOffset(faultTarget, 0)
		}
		cluster.WaitUntilHealthy()
		load.WaitForProgress()
	}
	load.Check()
}
