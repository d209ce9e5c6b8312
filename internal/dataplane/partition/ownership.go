package partition

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// ValidateOwnership returns an error unless partitionKey belongs to the partition of primary. name appears in the error.
func ValidateOwnership(primary Term, name, partitionKey string) error {
	if !primary.GetRange().ContainsHash(primary.GetID().GetTable(), layout.HashKey(partitionKey)) {
		return fmt.Errorf("%s %.64q belongs to another partition of table %q, not %d",
			name, partitionKey, primary.GetTable().GetName(), primary.GetID().GetIndex())
	}
	return nil
}
