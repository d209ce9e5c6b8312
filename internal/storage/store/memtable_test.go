package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
)

func makeSessionKey(buffer []byte, issueTime uint64) []byte {
	key := append(append(buffer[:0], make([]byte, kindOffset)...), byte(keys.KindSession))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, issueTime), issueTime%8)
}

func TestFlippedBitInWriteBufferReachesNoFile(t *testing.T) {
	// The row fills its record, because the lengths of its key and value are multiples of 4.
	key, value := makeSessionKey(nil, 1)[:24], []byte("12345678")
	for _, state := range []rowState{rowPut, rowDeleted} {
		for bit := 32; bit < 8*(rowHeaderBytes+len(key)+len(value)); bit++ {
			table := newMemtable(nil, 0)
			table.writeRow(key, value, state)
			table.getRecord(0)[bit/8] ^= 1 << (bit % 8)
			func() {
				defer func() {
					if recover() == nil {
						t.Errorf("state %d: the flush has accepted a flip of bit %d", state, bit)
					}
				}()
				for range (&DB{}).iterateInSteps(&layer{table: table}) {
					continue
				}
			}()
		}
	}
}

// BenchmarkMemtableFlush writes each row once, and reads it as a flush does.
func BenchmarkMemtableFlush(b *testing.B) {
	const rowCount = 1 << 13
	for _, valueBytes := range []int{16, 512} {
		b.Run(fmt.Sprint(valueBytes, " bytes"), func(b *testing.B) {
			var key []byte
			value := make([]byte, valueBytes)
			for b.Loop() {
				table := newMemtable(nil, 0)
				for index := range uint64(rowCount) {
					key = binary.BigEndian.AppendUint64(append(key[:0], "table-id"...), index*0x9e3779b97f4a7c15)
					table.writeRow(append(key, "the name of a workflow"...), value, rowPut)
				}
				for range (&DB{}).iterateInSteps(&layer{table: table}) {
					continue
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
		})
	}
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
