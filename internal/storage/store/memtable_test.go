package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

func makeSessionKey(buffer []byte, issueTime uint64) []byte {
	key := append(append(buffer[:0], make([]byte, kindOffset)...), byte(keys.KindSession))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, issueTime), issueTime%8)
}

// BenchmarkMemtableWithSessions writes and sorts the rows of a step: one of a partition's items, and a session record.
func BenchmarkMemtableWithSessions(b *testing.B) {
	const partitionCount, itemCount, stepCount, maxTimeError = 48, 2000, 1 << 21, 4000
	var key []byte
	value := make([]byte, 16)
	for b.Loop() {
		tables := make([]memtable, partitionCount)
		for step := range uint64(stepCount) {
			table := &tables[rand.IntN(partitionCount)]
			key = binary.BigEndian.AppendUint64(append(key[:0], "table-id"...), rand.Uint64N(itemCount)*0x9e3779b97f4a7c15)
			key = append(key, "the name of a workflow"...)
			table.writeRow(key, value, rowPut)
			key = makeSessionKey(key, 3*step+rand.Uint64N(maxTimeError))
			table.writeRow(key, value, rowPut)
		}
		for index := range tables {
			tables[index].sortRows()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*stepCount), "ns/step")
}
