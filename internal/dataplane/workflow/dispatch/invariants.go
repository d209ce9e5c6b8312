package dispatch

import (
	"fmt"
	"iter"

	"github.com/dilworth-freight/keelson/internal/dataplane/job"
)

// Audit collects what the live work of a shard holds. The zero value is empty.
type Audit struct {
	// OwnerCount is the number of calls of its methods.
	OwnerCount int

	tasks, reservations  map[*Budget]usageSum
	callCount, callBytes int
}

type usageSum struct{ count, byteCount int }

func addUsage(sums *map[*Budget]usageSum, budget *Budget, byteCount int) {
	if budget == nil {
		return
	}
	if *sums == nil {
		*sums = map[*Budget]usageSum{}
	}
	(*sums)[budget] = usageSum{(*sums)[budget].count + 1, (*sums)[budget].byteCount + byteCount}
}

// AddReservation takes the reservation of live work, which may be the zero value.
func (a *Audit) AddReservation(held *Reservation) {
	a.OwnerCount++
	addUsage(&a.reservations, held.budget, held.byteCount)
}

// AddTask takes a task whose owner waits for its result.
func (a *Audit) AddTask(running *Task) {
	a.OwnerCount++
	addUsage(&a.tasks, running.budget, running.size)
}

// AddCall takes a call that Pool.CountCall has counted.
func (a *Audit) AddCall(inputBytes int) {
	a.OwnerCount++
	a.callCount++
	a.callBytes += inputBytes + callOverheadBytes
}

// iterateBudgets iterates over the budgets that can admit work.
func (d *Dispatcher) iterateBudgets() iter.Seq[*Budget] {
	return func(yield func(*Budget) bool) {
		for pool := range d.poolList.IterateValues() {
			budgets := []*Budget{&pool.Transfers}
			for _, member := range pool.members {
				budgets = append(append(budgets, &member.Reads), member.listTaskBudgets()...)
			}
			for _, budget := range budgets {
				if !yield(budget) {
					return
				}
			}
		}
	}
}

// AssertInvariants panics unless every counter is the sum over its owners in audit, and every waiter will be resumed.
func (d *Dispatcher) AssertInvariants(audit *Audit) {
	for budget := range d.iterateBudgets() {
		if violation := budget.findViolation(audit); violation != "" {
			panic(fmt.Sprintf("pool %q of table %q: broken invariant: %s", budget.pool.key.Name, budget.pool.table, violation))
		}
	}
	var callBytes, resultBytes, permitCount int
	for pool := range d.poolList.IterateValues() {
		permitCount += pool.permits.GetLength()
	}
	if d.permitCount != permitCount {
		panic(fmt.Sprintf("broken invariant: the shard counts %d permits, and its pools hold %d", d.permitCount, permitCount))
	}
	for _, usage := range d.tables {
		callBytes += usage.callBytes
		resultBytes += usage.resultBytes
	}
	// A result can wait for longer than its table has a pool.
	if d.callCount != audit.callCount || d.callBytes != audit.callBytes || callBytes != audit.callBytes || resultBytes > d.resultBytes {
		panic(fmt.Sprintf("broken invariant: the shard has %d calls of %d bytes and %d bytes of results, and its tables %d and %d bytes; "+
			"expected %d calls of %d bytes", d.callCount, d.callBytes, d.resultBytes, callBytes, resultBytes, audit.callCount, audit.callBytes))
	}
}

// findViolation returns the first invariant that does not hold, or "".
func (b *Budget) findViolation(audit *Audit) string {
	switch tasks, reservations := (usageSum{b.taskCount, b.taskBytes}), (usageSum{b.reservedCount, b.reservedBytes}); {
	case tasks != audit.tasks[b] || reservations != audit.reservations[b]:
		return fmt.Sprintf("a budget has the tasks %+v and the reservations %+v, but their owners hold %+v and %+v",
			tasks, reservations, audit.tasks[b], audit.reservations[b])
	case b.waiters.GetLength() == 0:
		return ""
	case !b.link.IsLinked():
		return "a budget with waiters is in blockedBudgets"
	case !b.isFull() && b.pool.dispatcher.resumeDeadline == job.NoDeadline:
		return "a budget with waiters is full, or has a deadline for their resumption"
	default:
		return ""
	}
}

// IsIdle reports whether every budget is empty and has no waiter, and no call or result waits.
func (d *Dispatcher) IsIdle() bool {
	for budget := range d.iterateBudgets() {
		if budget.taskBytes != 0 || budget.reservedBytes != 0 || budget.waiters.GetLength() > 0 {
			return false
		}
	}
	return d.callBytes == 0 && d.resultBytes == 0
}
