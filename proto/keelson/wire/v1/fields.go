package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// MaxWriteFields bounds the fields of an encoded keelson.v1.WriteRequest, at about twice those of the largest valid one.
// An empty mutation takes 2 bytes encoded and about 80 decoded, so the size limit alone does not bound the decoder's
// memory.
const MaxWriteFields = 4096

// The numbers of Request.Write, Request.Call and Request.Send.
const requestWriteField, requestCallField, requestSendField = 8, 9, 10

// CheckWriteFields refuses an encoded keelson.v1.WriteRequest, CallRequest or SendRequest with more than MaxWriteFields fields.
func CheckWriteFields(encoded []byte) error {
	return checkFieldCount(encoded, func(protowire.Number, []byte) int { return 1 })
}

// CheckRequestFields is CheckWriteFields for the write, the call or the message in an encoded Request.
func CheckRequestFields(encoded []byte) error {
	return checkFieldCount(encoded, func(number protowire.Number, value []byte) int {
		if number != requestWriteField && number != requestCallField && number != requestSendField {
			return 0
		}
		write, _ := protowire.ConsumeBytes(value)
		return sumFieldWeights(write, func(protowire.Number, []byte) int { return 1 })
	})
}

// maxListRequestBytes bounds an admin request and a DeleteDeadLettersRequest, whose lists of strings decode to many
// times their encoded size.
const maxListRequestBytes = 256 << 10

// maxRestoredTableBytes bounds a RestoredTable, whose shape alone has up to 256 KiB.
const maxRestoredTableBytes = maxListRequestBytes + 4<<10

// CheckListRequestSize refuses such a request, in any encoding, above maxListRequestBytes.
func CheckListRequestSize(encoded []byte) error {
	return checkRequestSize(encoded, maxListRequestBytes)
}

func checkRequestSize(encoded []byte, maxBytes int) error {
	if len(encoded) > maxBytes {
		return fmt.Errorf("request is %d bytes; the limit is %d bytes for this method", len(encoded), maxBytes)
	}
	return nil
}

// MaxNameBytes exceeds the name of every method and table. Both are looked up before any authorization.
const MaxNameBytes = 1024

// CheckListSize applies CheckListRequestSize to the request's invocation, and bounds its method's name.
func (x *Request) CheckListSize() error {
	if size := max(len(x.Admin.GetMethod()), len(x.Workflow.GetMethod())); size > MaxNameBytes {
		return fmt.Errorf("the name of the method is %d bytes; the limit is %d bytes", size, MaxNameBytes)
	}
	if x.Workflow.GetMethod() == "DeleteDeadLetters" {
		if err := CheckListRequestSize(x.Workflow.Body); err != nil {
			return err
		}
	}
	if x.Admin.GetMethod() == "CreateRestoredTable" {
		return checkRequestSize(x.Admin.Body, maxRestoredTableBytes)
	}
	return CheckListRequestSize(x.Admin.GetBody())
}

// FindRequestID returns the ID of an encoded Request without decoding its body, or 0 if none precedes its first malformed field.
func FindRequestID(encoded []byte) uint64 {
	const idField = 1
	for {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return 0
		}
		if number == idField && wireType == protowire.VarintType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			requestID, _ := protowire.ConsumeVarint(encoded[tagLength:])
			return requestID
		}
		encoded = encoded[length:]
	}
}

func checkFieldCount(encoded []byte, weigh func(protowire.Number, []byte) int) error {
	if len(encoded) <= 2*MaxWriteFields {
		return nil
	}
	if count := sumFieldWeights(encoded, weigh); count > MaxWriteFields {
		return fmt.Errorf("request is malformed or has %d fields; the limit is 1000 mutations and 1000 conditions, 16 metadata entries or 128 calls", count)
	}
	return nil
}

// sumFieldWeights counts each byte from the first malformed field as one, because the decoder may be more lenient.
func sumFieldWeights(encoded []byte, weigh func(number protowire.Number, value []byte) int) (sum int) {
	for len(encoded) != 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return sum + len(encoded)
		}
		_, _, tagLength := protowire.ConsumeTag(encoded)
		if wireType == protowire.BytesType {
			sum += weigh(number, encoded[tagLength:length])
		}
		encoded = encoded[length:]
	}
	return sum
}
