package checker

import (
	"fmt"
	"testing"
	"time"
)

// A read sees one of 40 increments with an unknown outcome, and no final scan tells which.
func TestManyUnresolvedWritesAreChecked(t *testing.T) {
	history := &History{}
	for index := range 40 {
		history.Operations = append(history.Operations, makeWrite(1, 2, 0, makeIncrement(1), makePut(fmt.Sprint("marker-", index), "x")))
	}
	history.Operations = append(history.Operations, makeGet(3, 4, "n", Item{"n", "1", 5}))
	requireProperty(t, Check(history, Options{AllowMissingFinalReads: true, KeyTimeout: time.Minute}), "")
}

// A read sees 5 of 12 unresolved increments, and 12 more start after it.
func TestSeveralAppliedUnresolvedWritesAreChecked(t *testing.T) {
	history := &History{Operations: []Operation{makeGet(3, 4, "n", Item{"n", "5", 9})}}
	for index := range 24 {
		write := makeWrite(1, 2, 0, makeIncrement(1), makePut(fmt.Sprint("marker-", index), "x"))
		if index >= 12 {
			write.Start, write.End = write.Start+time.Hour, write.End+time.Hour
		}
		history.Operations = append(history.Operations, write)
	}
	requireProperty(t, Check(history, Options{AllowMissingFinalReads: true, KeyTimeout: time.Minute}), "")
}
