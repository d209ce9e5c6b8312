package itemfile

import (
	"time"

	"github.com/zeebo/xxh3"
)

// maxComparedLines bounds the memory of the search for repeated keys, to about 20 MB.
const maxComparedLines = 500_000

// Summary counts the lines of an import that leave no item.
type Summary struct {
	// OverwrittenCount counts the lines whose keys a later line repeats.
	OverwrittenCount int `json:"overwritten_count"`
	// ExpiredCount counts the other lines whose expire_time had passed when they were read.
	ExpiredCount int `json:"expired_count"`
	// IsLowerBound means that the import continued an earlier one, or had too many keys to compare all of them.
	IsLowerBound bool `json:"is_lower_bound,omitzero"`

	// isExpired has the hashes of the recent keys.
	isExpired        map[uint64]bool
	hasForgottenKeys bool
}

// addLine reports whether an earlier line can have the keys of line.
func (s *Summary) addLine(line parsedLine, now time.Time) (mayBeRepeated bool) {
	if s.isExpired == nil {
		s.isExpired = map[uint64]bool{}
	}
	hash := xxh3.HashStringSeed(line.sortKey, xxh3.HashString(line.partitionKey))
	wasExpired, isRepeated := s.isExpired[hash]
	switch {
	case isRepeated:
		s.OverwrittenCount++
		if wasExpired {
			s.ExpiredCount--
		}
	case len(s.isExpired) == maxComparedLines:
		clear(s.isExpired)
		s.IsLowerBound, s.hasForgottenKeys = true, true
	}
	isExpired := !line.expireTime.IsZero() && !line.expireTime.After(now)
	if s.isExpired[hash] = isExpired; isExpired {
		s.ExpiredCount++
	}
	return isRepeated || s.hasForgottenKeys
}
