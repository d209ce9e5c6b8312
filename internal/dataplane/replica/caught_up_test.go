package replica

import (
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestVoterThatLacksManyBytesIsNotCaughtUp(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[2].isSyncBlocked = true
	value := strings.Repeat("v", 1<<20)
	for _, isCaughtUp := range []bool{true, false} {
		for range 20 {
			c.requireOutcome(c.putValue(0, "a", value), outcomeSucceeded)
		}
		followers := c.nodes[0].getPrimary().members.describeFollowers()
		testutil.RequireValue(t, "whether the voter with all entries is caught up", followers[0].CaughtUp, true)
		testutil.RequireValue(t, "whether the lagging voter is caught up", followers[1].CaughtUp, isCaughtUp)
	}
}
