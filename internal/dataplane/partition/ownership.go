package partition

import "fmt"

// ValidateOwnership returns an error unless partitionKey belongs to the partition of primary. name appears in the error.
func ValidateOwnership(primary Term, name, partitionKey string) error {
	table, ownIndex := primary.GetTable(), primary.GetID().GetIndex()
	if index := table.GetLayout().FindKey(partitionKey); index != ownIndex {
		return fmt.Errorf("%s %.64q belongs to partition %d of table %q, not %d", name, partitionKey, index, table.GetName(), ownIndex)
	}
	return nil
}
