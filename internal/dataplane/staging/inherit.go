package staging

import (
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// InheritRecord returns the value that an own record of a partition has in the descendant with the given hashes, after all
// the splits between them. name is the record's kind and suffix.
func InheritRecord(name, value []byte, hashes layout.HashRange) (_ []byte, isInherited bool, _ error) {
	matched := findRule(name)
	switch matched.owner {
	case ownerByKey:
		hash := matched.findHash(name[len(matched.prefix):])
		isInherited = hash >= hashes.First && hash <= hashes.Last
	case ownerBoth:
		isInherited = true
	case ownerLeft:
		// Only the partition with the first hash has such records.
		isInherited = hashes.First == 0
	case ownerNeither:
	case ownerNone:
		return nil, false, fmt.Errorf("the partition cannot be divided: %s", matched.refusal)
	}
	if isInherited && matched.convertValue != nil {
		value = matched.convertValue(value)
	}
	return value, isInherited, nil
}
