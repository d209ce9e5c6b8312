package rowcache

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func makeItemPrefix(index int) []byte {
	return keys.AppendKeyPrefix(nil, 1, fmt.Sprint(index), keys.KindItem)
}

// offerRange reports whether the range of one partition key is cached afterwards.
func offerRange(p *Partition, index int) bool {
	prefix := makeItemPrefix(index)
	keyRange := keys.Range{Start: prefix, End: keys.MakePrefixEnd(prefix)}
	p.AddRange(keyRange, []partition.Mutation{{Operation: partition.OperationPut, Key: prefix, Value: make([]byte, 4096)}})
	return p.Scan(keyRange, false, func(_, _ []byte) bool { return true })
}

func TestFullCacheAdmitsRangeOnlyOnItsSecondMiss(t *testing.T) {
	var cache Cache
	cache.SetBudget(1 << 20)
	p := cache.MakePartition()
	testutil.RequireValue(t, "the admission to an empty cache", offerRange(&p, -1), true)
	for index := range 4096 {
		p.AddRow(makeItemPrefix(index), make([]byte, 400), true)
	}
	testutil.RequireValue(t, "the admission after one miss", offerRange(&p, -2), false)
	testutil.RequireValue(t, "the admission after two misses", offerRange(&p, -2), true)
}

func TestWritesAddNoRecord(t *testing.T) {
	var cache Cache
	cache.SetBudget(1 << 20)
	primary, secondary := cache.MakePartition(), cache.MakePartition()
	primary.AddRow(makeItemPrefix(0), []byte("old"), true)
	primary.UpdateRow(makeItemPrefix(0), []byte("a longer value"), false)
	size := cache.GetSize()
	for index := 1; index < 4096; index++ {
		secondary.UpdateRow(makeItemPrefix(index), make([]byte, 400), false)
	}
	value, _, _ := primary.Get(makeItemPrefix(0))
	testutil.RequireValue(t, "the cached value", string(value), "a longer value")
	testutil.RequireValue(t, "the size of the cache", cache.GetSize(), size)
}
