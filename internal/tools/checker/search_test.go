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
