package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (s *script) putExpiring(sortKey string, ttl time.Duration) {
	s.retryUntilSuccess("a put commits", func(done func(bool)) {
		getState[expiryState](s.world).startPut(s.world, "expiring", sortKey, ttl, done)
	})
}

func (s *script) requireExpired(sortKey string, expected bool) {
	state := getState[expiryState](s.world)
	s.retryUntilSuccess("a get succeeds", func(done func(bool)) { state.startRead(s.world, "expiring", []string{sortKey}, done) })
	if isExpired := state.accesses[len(state.accesses)-1].version == 0; isExpired != expected {
		s.reportViolation("wrong expiry: the absence of the item %q is %v, expected %v", sortKey, isExpired, expected)
	}
}

func (s *script) executeRequest(partitionKey string, request *wire.Request) {
	s.retryUntilSuccess("a request succeeds", func(done func(bool)) {
		s.callKey(partitionKey, request, func(response *wire.Response, _ bool) { done(isSuccess(response)) })
	})
}

// listFilesWith returns the files of all nodes that contain text.
func (s *script) listFilesWith(text string) (paths []string) {
	for _, n := range s.nodes {
		for _, files := range []*memdisk.Disk{n.data.files, n.device.files} {
			for _, path := range files.ListPaths() {
				if testutil.FindStoredBytes(path, files.GetContent(path), []byte(text)) >= 0 {
					paths = append(paths, n.name+"/"+path)
				}
			}
		}
	}
	return paths
}

// restartWithErasure returns after the pass that follows a start, which also flushes the stores.
func (s *script) restartWithErasure() {
	getState[expiryState](s.world).erasureDelay = 10 * time.Second
	for _, n := range s.nodes {
		s.stopNodes(n)
		s.startNodes(n)
		s.runFor(5 * time.Second)
	}
	s.waitForErasure()
}

func (s *script) waitForErasure() {
	const erasureTimeout = 2 * time.Minute
	for _, n := range s.nodes {
		if !s.runUntil(erasureTimeout, func() bool { return !n.core.IsErasurePending() }) {
			s.reportViolation("liveness: the erasure on %s has not ended within %v", n.name, erasureTimeout)
		}
	}
}

func TestAcceptedWrongTimeExpiresNothing(t *testing.T) {
	runScript(t, 3, func(s *script) {
		for index, offset := range []time.Duration{longOutage, -longOutage, 0} {
			s.putExpiring(fmt.Sprint("before-", index), canaryDelay)
			setClocks(s.world, s.listServers(), offset)
			s.runFor(3 * time.Second)
			s.acceptTime()
			s.requireExpired(fmt.Sprint("before-", index), false)
		}
		s.putExpiring("short", time.Second)
		s.runFor(2 * time.Second)
		s.requireExpired("short", true)
	})
}

func TestExpiredItemStaysAbsentAfterStepBack(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.putExpiring("a", time.Second)
		s.runFor(2 * time.Second)
		s.requireExpired("a", true)
		setClocks(s.world, s.listServers(), -time.Hour)
		s.runFor(2 * time.Second)
		s.acceptTime()
		s.requireExpired("a", true)
	})
}

func (s *script) rebootWithClockError(clockError time.Duration) {
	getState[clockFaults](s.world).hidesClockErrors = true
	s.rebootServers(func() { setClocks(s.world, s.listServers(), clockError) })
}

func (s *script) correctClocks() {
	setClocks(s.world, s.listServers(), 0)
	s.runFor(3 * time.Second)
	s.acceptTime()
}

func TestCorrectionOfClocksAfterRebootLosesNoItem(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.putExpiring("a", canaryDelay)
		s.restartWithErasure()
		s.rebootWithClockError(longOutage)
		s.requireExpired("a", true)
		// The time of the put has passed only by the wrong clocks.
		s.executeRequest("expiring", makeExpiringPut("b", s.getTrueTime()+clustertime.ConvertDuration(canaryDelay)))
		s.putExpiring("c", time.Second)
		s.runFor(2 * time.Second)
		s.requireScanCount(0)
		s.restartWithErasure()
		s.requireScanCount(0)
		s.correctClocks()
		s.requireScanCount(2)
		s.requireExpired("a", false)
		s.requireExpired("c", true)
	})
}

// The node that keeps running refutes the wrong outage at the second reboot, so the time goes back within its revision.
func TestRefutedOutageHidesNoItem(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.putExpiring("a", canaryDelay)
		running := s.secondaries[0]
		rebooted := slices.DeleteFunc(s.listServers(), func(server *machine) bool { return server == running.machine })
		getState[clockFaults](s.world).hidesClockErrors = true
		reboot := func(clockError time.Duration) {
			for _, server := range rebooted {
				server.stopProcess(true)
			}
			setClocks(s.world, rebooted, clockError)
			for _, server := range rebooted {
				server.startMachine()
			}
		}
		s.dropMessages(func(from, to *machine, _ any) bool { return from == running.machine || to == running.machine })
		reboot(longOutage)
		s.requireExpired("a", true)
		s.dropMessages()
		reboot(0)
		s.runFor(10 * time.Second)
		s.requireTrueTime()
		s.putExpiring("b", time.Hour)
		s.requireExpired("b", false)
		s.requireExpired("a", false)
		// The bound of this item is below the earlier one.
		s.executeRequest("expiring", makeExpiringPut("c", s.getTrueTime()+clustertime.ConvertDuration(time.Second)))
		s.runFor(2 * time.Second)
		s.requireScanCount(2)
	})
}

func makeExpiringPut(sortKey string, expireTime id.Time) *wire.Request {
	put := &keelsonv1.Put{SortKey: sortKey, Value: fmt.Append(nil, canaryDelay), ExpireTime: timestamppb.New(time.UnixMicro(int64(expireTime)))}
	return &wire.Request{Write: &keelsonv1.WriteRequest{
		PartitionKey: "expiring", Mutations: []*keelsonv1.Mutation{{Operation: &keelsonv1.Mutation_Put{Put: put}}},
	}}
}

func TestStepBackAfterSettledOutageRestoresNoItem(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.putExpiring("a", canaryDelay)
		s.rebootServers(func() { s.outageDuration += canaryDelay + time.Minute })
		s.requireExpired("a", true)
		s.operator.callAdmin("AcceptTime", &keelsonv1.AcceptTimeRequest{Settle: true}, nil)
		s.waitUntil("the outage settles", func() bool { return s.counters["admin: AcceptTime"] > 0 })
		s.counters["admin: AcceptTime"] = 0
		s.requireExpired("a", true)
		setClocks(s.world, s.listServers(), -time.Hour)
		s.runFor(2 * time.Second)
		s.acceptTime()
		if offset := convertTime(s.measureClockOffsets().maxExpiry); offset > -time.Hour/2 {
			s.reportViolation("wrong time: the offset is %v after a step back by an hour", offset)
		}
		s.requireExpired("a", true)
	})
}

func (s *script) requireScanCount(expected int) {
	s.retryUntilSuccess("a scan succeeds", func(done func(bool)) {
		s.callKey("expiring", &wire.Request{Scan: &keelsonv1.ScanRequest{PartitionKey: "expiring"}}, func(response *wire.Response, _ bool) {
			if count := len(response.GetScan().GetItems()); isSuccess(response) && count != expected {
				s.reportViolation("wrong expiry: a scan has returned %d items, expected %d", count, expected)
			}
			done(isSuccess(response))
		})
	})
}

func TestIdlePartitionFreesExpiredItemsAndThenLogsNothing(t *testing.T) {
	runScript(t, 3, func(s *script) {
		const sortKey = "k7Qw2ZpX"
		s.putExpiring(sortKey, 2*time.Minute)
		s.restartWithErasure()
		s.runFor(3 * time.Minute)
		for _, n := range s.nodes {
			if expiring := n.database.ListExpiringPartitions(s.getTrueTime()); len(expiring) > 0 {
				s.reportViolation("expired item kept: the files of %s have no horizon for %v", n.name, expiring)
			}
		}
		lastIndex := s.oracle.partitions[0].lastIndex
		s.runFor(30 * time.Second)
		s.requireExpired(sortKey, true)
		if count := s.oracle.partitions[0].lastIndex - lastIndex; count > 0 {
			s.reportViolation("idle partition: it has logged %d entries after the expiry", count)
		}
	})
}

func TestPurgedBytesLeaveEveryFile(t *testing.T) {
	runScriptWith(t, 4, addWorker, func(s *script) {
		// The handler stores the amount in its state, its effect and its reply.
		const key, secret = "customer", "k7Qw2ZpX"
		s.executeRequest(key, &wire.Request{Write: &keelsonv1.WriteRequest{PartitionKey: key, Mutations: []*keelsonv1.Mutation{
			convertMutation(checker.Mutation{Action: checker.ActionPut, SortKey: secret, Value: secret}),
		}}})
		s.executeRequest(key, &wire.Request{Call: &keelsonv1.CallRequest{Type: shipmentType, Id: key, Method: methodCharge, Input: []byte(secret)}})
		s.executeRequest(key, &wire.Request{Call: &keelsonv1.CallRequest{Type: shipmentType, Id: key, Method: methodGet, RequestId: "request"}})
		s.restartWithErasure()
		s.history.Deliveries = nil
		if paths := s.listFilesWith(secret); len(paths) < s.replicaCount {
			s.reportViolation("the search finds only the files %q before the purge", paths)
		}
		s.replaceVoter(s.secondaries[0])
		s.executeRequest(key, makePurge(key))
		primary := s.findLatestPrimary()
		s.stopNodes(primary)
		s.commitWrite()
		s.startNodes(primary)
		s.runFor(5 * time.Minute)
		s.waitForErasure()
		if paths := s.listFilesWith(secret); len(paths) > 0 {
			s.reportViolation("purged bytes kept: %q", paths)
		}
	})
}
