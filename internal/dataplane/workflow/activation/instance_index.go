package activation

import (
	"math/bits"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/cpucache"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// instanceIndex finds the instances of all tables of an Engine. It is a hash table with linear probing, because the lookups of a
// map cannot be prefetched. The zero value is empty.
type instanceIndex struct {
	// slots has a length of 0 or a power of two.
	slots []instanceSlot
	count int
}

type instanceSlot struct {
	hash     uint64
	instance *Instance
}

// An index is resized once more than half or less than one in minLoadDivisor of its slots are in use.
const minLoadDivisor = 16

func hashInstance(partitionID id.Partition, key record.Key) uint64 {
	return xxh3.HashStringSeed(key.ID, xxh3.HashString(key.Type)+uint64(partitionID))
}

func (x *instanceIndex) getSlot(position uint64) *instanceSlot {
	return &x.slots[position&uint64(len(x.slots)-1)]
}

// findHash returns the first instance with hash that isMatch accepts, or nil.
func (x *instanceIndex) findHash(hash uint64, isMatch func(*Instance) bool) *Instance {
	for position := hash; x.count > 0; position++ {
		if slot := x.getSlot(position); slot.instance == nil || slot.hash == hash && isMatch(slot.instance) {
			return slot.instance
		}
	}
	return nil
}

func (x *instanceIndex) addInstance(added *Instance) {
	if x.count++; 2*x.count > len(x.slots) {
		x.resizeSlots()
	}
	x.fillSlot(instanceSlot{added.hash, added})
}

func (x *instanceIndex) fillSlot(content instanceSlot) {
	position := content.hash
	for x.getSlot(position).instance != nil {
		position++
	}
	*x.getSlot(position) = content
}

// removeInstance moves later slots into the gap, so that no lookup ends too early.
func (x *instanceIndex) removeInstance(removed *Instance) {
	gap, mask := removed.hash, uint64(len(x.slots)-1)
	for ; x.getSlot(gap).instance != removed; gap++ {
		if x.getSlot(gap).instance == nil {
			return
		}
	}
	for position := gap + 1; x.getSlot(position).instance != nil; position++ {
		if slot := x.getSlot(position); (position-slot.hash)&mask >= (position-gap)&mask {
			*x.getSlot(gap), gap = *slot, position
		}
	}
	*x.getSlot(gap) = instanceSlot{}
	if x.count--; minLoadDivisor*x.count < len(x.slots) {
		x.resizeSlots()
	}
}

func (x *instanceIndex) resizeSlots() {
	previous := x.slots
	x.slots = make([]instanceSlot, 2<<bits.Len(uint(x.count)))
	for _, slot := range previous {
		if slot.instance != nil {
			x.fillSlot(slot)
		}
	}
}

// CallGroupSize is the number of requests whose cache misses overlap.
const CallGroupSize = 16

// PrefetchCalls is a hint that at most CallGroupSize requests follow, of any kind. It changes nothing. Each loop follows one
// pointer for every call, so that its misses overlap.
func (e *Engine) PrefetchCalls(requests []*wire.Request) {
	x := &e.instances
	if x.count == 0 {
		return
	}
	hashes, instances := make([]uint64, 0, CallGroupSize), make([]*Instance, 0, CallGroupSize)
	for _, request := range requests {
		if body := request.Call; body != nil {
			hashes = append(hashes, hashInstance(id.Partition(request.Partition), record.Key{Type: body.Type, ID: body.Id}))
			cpucache.PrefetchValue(x.getSlot(hashes[len(hashes)-1]))
		}
	}
	for _, hash := range hashes {
		if found := x.findHash(hash, func(*Instance) bool { return true }); found != nil {
			cpucache.PrefetchValue(found)
			instances = append(instances, found)
		}
	}
	for _, found := range instances {
		cpucache.PrefetchValue(unsafe.StringData(found.Key.ID))
		found.idleLink.PrefetchNeighbors()
	}
}
