package wal

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestAllocationSkipsOnlyAllocatedPrefix(t *testing.T) {
	const size = 8 << 20
	for name, test := range map[string]struct {
		status   unix.Stat_t
		expected int64
	}{
		"an allocated file": {unix.Stat_t{Size: 1 << 20, Blocks: 2048}, 1 << 20},
		"a sparse file":     {unix.Stat_t{Size: 1 << 20, Blocks: 2040}, 0},
		"a longer file":     {unix.Stat_t{Size: 2 * size, Blocks: 2 * size / 512}, 0},
	} {
		testutil.RequireValue(t, "the offset in "+name, findAllocationOffset(&test.status, size), test.expected)
	}
}
