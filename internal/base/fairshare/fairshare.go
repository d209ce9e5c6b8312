// Package fairshare tells which tables have caused the load on a resource, so that its limit refuses only those.
package fairshare

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
)

type tableUsage struct {
	table  id.Table
	amount int
}

// Tracker holds each table's part of the recent use of one resource. The zero value is valid. It is not goroutine-safe.
type Tracker struct {
	tables      []tableUsage
	totalAmount int
}

func (t *Tracker) findTable(table id.Table) int {
	return slices.IndexFunc(t.tables, func(candidate tableUsage) bool { return candidate.table == table })
}

// AddUsage records a use. All amounts are halved whenever their sum exceeds windowAmount.
func (t *Tracker) AddUsage(table id.Table, amount, windowAmount int) {
	index := t.findTable(table)
	if index < 0 {
		index = len(t.tables)
		t.tables = append(t.tables, tableUsage{table: table})
	}
	t.tables[index].amount += amount
	// The busiest tables move to the front, which keeps the search short.
	t.tables[index], t.tables[index/2] = t.tables[index/2], t.tables[index]
	if t.totalAmount += amount; t.totalAmount <= windowAmount {
		return
	}
	t.totalAmount = 0
	for index := range t.tables {
		t.tables[index].amount /= 2
		t.totalAmount += t.tables[index].amount
	}
	t.tables = slices.DeleteFunc(t.tables, func(candidate tableUsage) bool { return candidate.amount == 0 })
}

// IsLight reports whether table has used less than half of an equal part. A light table that passes a limit soon stops
// being light, and the only table never is.
func (t *Tracker) IsLight(table id.Table) bool {
	index := t.findTable(table)
	return index < 0 && t.totalAmount > 0 || index >= 0 && 2*len(t.tables)*t.tables[index].amount < t.totalAmount
}
