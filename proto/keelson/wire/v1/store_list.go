package wire

import "cmp"

// Compare orders two versions. A nil or empty version, that of no list, is the lowest.
func (x *StoreListVersion) Compare(other *StoreListVersion) int {
	return cmp.Or(
		cmp.Compare(x.GetGeneration(), other.GetGeneration()),
		cmp.Compare(x.GetClusterVersion(), other.GetClusterVersion()),
		cmp.Compare(x.GetSequence(), other.GetSequence()),
	)
}
