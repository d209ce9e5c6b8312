package promises

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	goroutinesPerBulkClient = 3
	// The items of bulkKeyCount keys are several times larger than the caches of a node with 64 MiB.
	bulkKeyCount = 5000
	// One put in largeValueInterval exceeds the read buffer of a connection and a segment of the row cache.
	largeValueInterval, largeValueBytes = 500, 300 << 10
)

// startBulkClients runs closed loops without a pause on the skewed bulk keys.
func (l *load) startBulkClients(seed uint64, transports []transport) {
	const skewExponent = 3
	bulkKeys := slices.DeleteFunc(slices.Clone(l.record.Keys), func(key *keyHistory) bool { return !key.IsBulk })
	for index := range len(transports) * goroutinesPerBulkClient {
		random, via := rand.New(rand.NewPCG(seed, uint64(index))), transports[index%len(transports)]
		l.goroutines.Go(func() {
			for !l.isStopping.Load() {
				key := bulkKeys[int(math.Pow(random.Float64(), skewExponent)*float64(len(bulkKeys)))]
				created := l.makeOperation(random, key)
				if mutations := created.Request.Mutations; len(mutations) > 0 && mutations[1].Put != nil && random.IntN(largeValueInterval) == 0 {
					mutations[1].Put.Value = append(mutations[1].Put.Value, make([]byte, largeValueBytes)...)
				}
				l.runOperation(random, key, created, []transport{via, via})
			}
		})
	}
}
