package limits

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// Limits of the metadata of a call, a message or a step.
const (
	MaxMetadataEntries = 16
	// MaxMetadataBytes bounds the sum of the keys and the values.
	MaxMetadataBytes = 1 << 10
)

// ValidateMetadata checks metadata against its limits.
func ValidateMetadata(metadata map[string]string) error {
	if len(metadata) > MaxMetadataEntries {
		return fmt.Errorf("metadata has %d entries; the limit is %d entries", len(metadata), MaxMetadataEntries)
	}
	byteCount, isValid := 0, true
	for key, value := range metadata {
		byteCount += len(key) + len(value)
		isValid = isValid && key != "" && utf8.ValidString(key) && utf8.ValidString(value)
	}
	if byteCount > MaxMetadataBytes {
		return fmt.Errorf("metadata is %d bytes; the limit is %d bytes", byteCount, MaxMetadataBytes)
	}
	if !isValid {
		return errors.New("metadata has an empty key, or a key or value that is not valid UTF-8")
	}
	return nil
}
