package replica

import (
	"fmt"
	"strings"
	"testing"
)

func TestPrimaryCannotSkipTheEndOfItsTerm(t *testing.T) {
	r := newTestCluster(t).nodes[0].getPrimary().replica
	defer func() {
		const expected = "cannot change from primary to tombstone"
		if failure := fmt.Sprint(recover()); !strings.Contains(failure, expected) {
			t.Errorf("setRole panicked with %q, expected %q", failure, expected)
		}
	}()
	r.setRole(roleTombstone)
}
