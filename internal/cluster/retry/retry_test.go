package retry

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestUncertainWriteFinishesOnlyWithSuccessOrLoggedResult(t *testing.T) {
	for code := range wire.Code(len(wire.Code_name) + 1) {
		for _, logged := range []bool{false, true} {
			var operation Operation
			operation.Start(&wire.Request{Write: &keelsonv1.WriteRequest{}}, 1, 1, 0)
			operation.AbandonAttempt()
			action := operation.HandleResponse(&wire.Response{Code: code, Logged: logged}, 0)
			if action == Finish && code != wire.Code_CODE_OK && !logged || !operation.IsUncertain() {
				t.Errorf("code %v with logged %t gives action %d and uncertain %t", code, logged, action, operation.IsUncertain())
			}
		}
	}
}

func TestSessionIsFixedOnceAnAttemptIsUncertain(t *testing.T) {
	request := &wire.Request{Write: &keelsonv1.WriteRequest{}}
	var operation Operation
	operation.Start(request, 7, 8, 0)
	checkAttempt := func(wallTime id.Time, expectedIssueTime int64, expectedRetry bool) {
		t.Helper()
		operation.PrepareAttempt(request, wallTime)
		if session := request.Session; session.Id != 7 || session.Sequence != 8 || session.IssueTime != expectedIssueTime || request.Retry != expectedRetry {
			t.Fatalf("request = %v, expected issue time %d and retry %t", request, expectedIssueTime, expectedRetry)
		}
	}
	checkAttempt(100, 100, false)
	if action := operation.HandleResponse(&wire.Response{Code: wire.Code_CODE_CLOCK_SKEW, PartitionTime: 5100}, 100); action != RetryNow {
		t.Fatalf("action = %d, expected RetryNow", action)
	}
	checkAttempt(110, 5110, false)
	operation.HandleResponse(&wire.Response{Code: wire.Code_CODE_INTERRUPTED}, 120)
	checkAttempt(130, 5110, true)
	operation.HandleResponse(&wire.Response{Code: wire.Code_CODE_NOT_PRIMARY}, 140)
	checkAttempt(150, 5110, true)
}

func TestReadsAndRequestIDsCarryNoSession(t *testing.T) {
	for _, request := range []*wire.Request{
		{Get: &keelsonv1.GetRequest{}}, {Admin: &wire.Invocation{Method: "ListNodes"}}, {Call: &keelsonv1.CallRequest{RequestId: "r"}},
	} {
		var operation Operation
		operation.Start(request, 1, 1, 0)
		operation.AbandonAttempt()
		if operation.PrepareAttempt(request, 0); request.Session != nil || request.Retry != (request.Call != nil) {
			t.Errorf("request = %v", request)
		}
	}
}

func TestBackoffDoublesWithinItsBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var operation Operation
	bound := minBackoff
	for range 100 {
		if backoff := operation.DrawBackoff(random); backoff < bound/2 || backoff > bound {
			t.Fatalf("backoff = %v, expected %v to %v", backoff, bound/2, bound)
		}
		bound = min(2*bound, maxBackoff)
	}
}

func TestBudgetRefillsWithTimeAndSuccesses(t *testing.T) {
	var budget Budget
	for account := range AccountCount {
		budget.updateTime, budget.successCount = 0, 0
		countWithdrawals := func(now time.Duration, successCount uint64) (count int) {
			for budget.AddIncome(now, successCount); budget.HasToken(account); count++ {
				budget.Withdraw(account)
			}
			return count
		}
		counts := []int{countWithdrawals(0, 0), countWithdrawals(time.Second, 0), countWithdrawals(time.Second, 100), countWithdrawals(time.Hour, 100)}
		income := incomes[account]
		if expected := []int{accountCapacity, int(income.perSecond), int(100 * income.perSuccess), accountCapacity}; !slices.Equal(counts, expected) {
			t.Errorf("account %d: withdrawals = %v, expected %v", account, counts, expected)
		}
	}
}

func TestAllowanceFollowsHigherConfigurationNumber(t *testing.T) {
	var allowance Allowance
	for _, step := range []struct {
		number        id.ConfigurationNumber
		primary       id.Node
		hasMoved      bool
		expectedCount int
	}{
		{1, 1, false, 0}, {2, 0, false, 0}, {2, 1, false, resendAllowance}, {2, 1, false, 0},
		{3, 1, false, resendAllowance}, {4, 2, true, resendAllowance},
	} {
		count := 0
		for allowance.TakeResend(step.number, step.primary, step.hasMoved && count == 0) {
			count++
		}
		if count != step.expectedCount {
			t.Errorf("%+v: %d free resends", step, count)
		}
	}
}

func TestRouterPrefersTheHighestNumber(t *testing.T) {
	router, partition := NewRouter(), id.MakePartition(1, 0)
	publishRoute := func(number, primary uint64) {
		t.Helper()
		if err := router.ApplyUpdate(&wire.RoutingUpdate{
			Version: router.GetTable().GetVersion() + 1, Tables: []*wire.Table{{Id: 1, PartitionCount: 1}},
			Partitions: []*wire.PartitionRoute{{Partition: uint64(partition), Number: number, Primary: primary, Voters: []uint64{1, 2, 3}}},
		}); err != nil {
			t.Fatal(err)
		}
	}
	checkPrimary := func(expected id.Node) {
		t.Helper()
		if _, primary := router.FindPrimary(partition); primary != expected {
			t.Fatalf("primary = %d, expected %d", primary, expected)
		}
	}
	publishRoute(5, 1)
	for _, stale := range []*wire.PrimaryHint{nil, {Number: 4, NodeId: 2}, {Number: 5, NodeId: 1}, {Number: 9}} {
		if router.ApplyHint(partition, stale) {
			t.Fatalf("hint %v was applied", stale)
		}
	}
	router.ApplyHint(partition, &wire.PrimaryHint{Number: 7, NodeId: 4})
	if replicas := router.ListReplicas(partition); !slices.Equal(replicas, []id.Node{1, 2, 3, 4}) {
		t.Fatalf("replicas = %v", replicas)
	}
	publishRoute(6, 2)
	checkPrimary(4)
	publishRoute(7, 0)
	checkPrimary(4)
	publishRoute(8, 3)
	if checkPrimary(3); len(router.hints) != 0 {
		t.Fatalf("obsolete hints remain: %v", router.hints)
	}
}

func TestLocateDelayGrowsWithLatency(t *testing.T) {
	const elapsed = 200 * time.Millisecond
	for latency, expected := range map[time.Duration]time.Duration{
		time.Millisecond: 24 * time.Millisecond, 10 * time.Millisecond: 15 * time.Millisecond,
		60 * time.Millisecond: 400 * time.Millisecond, time.Minute: time.Second,
	} {
		if delay := ComputeLocateDelay(elapsed, latency); delay != expected {
			t.Errorf("ComputeLocateDelay(%v, %v) = %v, expected %v", elapsed, latency, delay, expected)
		}
	}
}

func TestSplitHintEndsWithLaterConfigurationOfTheParent(t *testing.T) {
	router, parent, child := NewRouter(), id.MakePartition(1, 0), id.MakePartition(1, 2)
	publishParent := func(version, number uint64) {
		t.Helper()
		if err := router.ApplyUpdate(&wire.RoutingUpdate{
			Version: version, Tables: []*wire.Table{{Id: 1, PartitionCount: 1}},
			Partitions: []*wire.PartitionRoute{{Partition: uint64(parent), Number: number, Primary: 7, Voters: []uint64{7, 8}}},
		}); err != nil {
			t.Fatal(err)
		}
	}
	publishParent(1, 5)
	if !router.ApplySplitHint(parent) || router.ApplySplitHint(parent) || !router.ApplyHint(child, &wire.PrimaryHint{Number: 6, NodeId: 8}) {
		t.Fatal("the router ignores a new hint, or takes one twice")
	}
	publishParent(2, 5)
	if _, primary := router.FindPrimary(child); !router.IsSplit(parent) || primary != 8 || len(router.ListReplicas(child)) != 2 {
		t.Fatalf("after an unrelated update, the child has the primary %d and the replicas %v", primary, router.ListReplicas(child))
	}
	publishParent(3, 9)
	if _, primary := router.FindPrimary(child); router.IsSplit(parent) || primary != 0 {
		t.Errorf("the hints outlast a later configuration of the parent; the child's primary is %d", primary)
	}
}
