package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxWorkerBatchFields bounds the fields of an encoded keelson.v1.WorkerBatch and of its elements together. Like
// MaxWriteFields, it bounds the decoder's memory.
const MaxWorkerBatchFields = 1 << 17

// CheckWorkerBatchFields refuses an encoded keelson.v1.WorkerBatch with more than MaxWorkerBatchFields fields.
func CheckWorkerBatchFields(encoded []byte) error {
	if len(encoded) <= 2*MaxWorkerBatchFields {
		return nil
	}
	count := sumFieldWeights(encoded, func(_ protowire.Number, value []byte) int {
		element, _ := protowire.ConsumeBytes(value)
		return 1 + sumFieldWeights(element, func(protowire.Number, []byte) int { return 1 })
	})
	if count > MaxWorkerBatchFields {
		return fmt.Errorf("worker batch is malformed or has %d fields; the limit is %d fields", count, MaxWorkerBatchFields)
	}
	return nil
}
