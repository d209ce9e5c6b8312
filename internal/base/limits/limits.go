// Package limits holds the limits of the data model and validates requests against them, for clients and servers alike.
package limits

import (
	"errors"
	"fmt"
	"unicode/utf8"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Limits of the data model.
const (
	MaxKeyBytes      = 1 << 10
	MaxValueBytes    = 1 << 20
	MaxWriteBytes    = 4 << 20
	MaxMutations     = 1000
	MaxConditions    = 1000
	MaxScanItems     = 10_000
	MaxScanBytes     = 4 << 20
	DefaultScanItems = 1000
)

// ValidateKey checks the size and the encoding of a key that may be empty. name appears in the error.
func ValidateKey(name, key string) error {
	if len(key) > MaxKeyBytes {
		return fmt.Errorf("%s is %d bytes; the limit is %d bytes", name, len(key), MaxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return fmt.Errorf("%s %q is not valid UTF-8", name, key)
	}
	return nil
}

// ValidatePartitionKey checks a key that must not be empty. name appears in the error.
func ValidatePartitionKey(name, key string) error {
	if key == "" {
		return fmt.Errorf("%s is empty", name)
	}
	return ValidateKey(name, key)
}

// ValidateValue checks the size of a value. name appears in the error.
func ValidateValue(name string, value []byte) error {
	if len(value) > MaxValueBytes {
		return fmt.Errorf("%s is %d bytes; the limit is %d bytes", name, len(value), MaxValueBytes)
	}
	return nil
}

// ValidateGet checks request against the limits of the data model.
func ValidateGet(request *keelsonv1.GetRequest) error {
	return errors.Join(ValidatePartitionKey("partition key", request.PartitionKey), ValidateKey("sort key", request.SortKey))
}

// ValidateScanLimit checks the item count of a page.
func ValidateScanLimit(limit uint32) error {
	if limit > MaxScanItems {
		return fmt.Errorf("scan limit is %d items; the limit is %d items", limit, MaxScanItems)
	}
	return nil
}

// ValidateScan checks request against the limits of the data model.
func ValidateScan(request *keelsonv1.ScanRequest) error {
	if err := ValidateScanLimit(request.Limit); err != nil {
		return err
	}
	return errors.Join(ValidatePartitionKey("partition key", request.PartitionKey),
		ValidateKey("start key", request.StartKey), ValidateKey("end key", request.EndKey))
}

// ValidateWrite checks request against the limits of the data model.
func ValidateWrite(request *keelsonv1.WriteRequest) error {
	err := errors.Join(ValidatePartitionKey("partition key", request.PartitionKey), ValidateKey("request ID", request.RequestId))
	if err != nil {
		return err
	}
	if len(request.Mutations) == 0 {
		return errors.New("write has no mutations")
	}
	return ValidateChanges(request.Conditions, request.Mutations)
}

// ValidateChanges checks the conditions and mutations of a write or a workflow step.
func ValidateChanges(conditions []*keelsonv1.Condition, mutations []*keelsonv1.Mutation) error {
	if len(mutations) > MaxMutations {
		return fmt.Errorf("write has %d mutations; the limit is %d mutations", len(mutations), MaxMutations)
	}
	if len(conditions) > MaxConditions {
		return fmt.Errorf("write has %d conditions; the limit is %d conditions", len(conditions), MaxConditions)
	}
	for index, condition := range conditions {
		if err := ValidateKey("sort key", condition.GetSortKey()); err != nil {
			return fmt.Errorf("condition %d: %w", index, err)
		}
	}
	totalBytes := 0
	for index, mutation := range mutations {
		if mutation.GetOperation() == nil {
			return fmt.Errorf("mutation %d has no put, delete or increment", index)
		}
		sortKey := GetSortKey(mutation)
		value := mutation.GetPut().GetValue()
		if err := errors.Join(ValidateKey("sort key", sortKey), ValidateValue("value", value), validateExpiry(mutation)); err != nil {
			return fmt.Errorf("mutation %d: %w", index, err)
		}
		totalBytes += len(sortKey) + len(value)
	}
	if totalBytes > MaxWriteBytes {
		return fmt.Errorf("write is %d bytes; the limit is %d bytes", totalBytes, MaxWriteBytes)
	}
	return nil
}

// GetSortKey returns the sort key of a put, a delete or an increment.
func GetSortKey(mutation *keelsonv1.Mutation) string {
	switch operation := mutation.GetOperation().(type) {
	case *keelsonv1.Mutation_Put:
		return operation.Put.GetSortKey()
	case *keelsonv1.Mutation_Delete:
		return operation.Delete.GetSortKey()
	default:
		return mutation.GetIncrement().GetSortKey()
	}
}
