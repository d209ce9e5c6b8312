package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxWorkerBatchFields bounds the fields of an encoded keelson.v1.WorkerBatch and of its elements together. Like
// MaxWriteFields, it bounds the decoder's memory.
const MaxWorkerBatchFields = 1 << 17

// WorkerBatch.registration.types is the only message on the second level that has lists of its own.
const registrationField, typesField = 1, 3

// CheckWorkerBatchFields refuses an encoded keelson.v1.WorkerBatch with more than MaxWorkerBatchFields fields.
func CheckWorkerBatchFields(encoded []byte) error {
	if len(encoded) <= 2*MaxWorkerBatchFields {
		return nil
	}
	count := sumFieldWeights(encoded, func(batchField protowire.Number, value []byte) int {
		element, _ := protowire.ConsumeBytes(value)
		return 1 + sumFieldWeights(element, func(elementField protowire.Number, value []byte) int {
			if batchField != registrationField || elementField != typesField {
				return 1
			}
			definition, _ := protowire.ConsumeBytes(value)
			return 1 + sumFieldWeights(definition, func(protowire.Number, []byte) int { return 1 })
		})
	})
	if count > MaxWorkerBatchFields {
		return fmt.Errorf("worker batch is malformed or has %d fields; the limit is %d fields", count, MaxWorkerBatchFields)
	}
	return nil
}
