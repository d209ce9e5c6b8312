package limits

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// MaxTTL is the limit of a time to live and of a retention.
const MaxTTL = 100 * 365 * 24 * time.Hour

// ValidateTTL checks a duration that may be nil. name appears in the error.
func ValidateTTL(name string, ttl *durationpb.Duration) error {
	if ttl == nil {
		return nil
	}
	if duration := ttl.AsDuration(); !ttl.IsValid() || duration <= 0 || duration > MaxTTL {
		return fmt.Errorf("%s is %v; it must be positive and at most 100 years", name, duration)
	}
	return nil
}

func validateExpiry(mutation *keelsonv1.Mutation) error {
	put := mutation.GetPut()
	switch {
	case put == nil:
		return ValidateTTL("ttl", mutation.GetIncrement().GetTtl())
	case put.Ttl == nil && put.ExpireTime == nil:
		return nil
	case put.NeverExpires || put.Ttl != nil && put.ExpireTime != nil:
		return errors.New("ttl, expire_time and never_expires exclude each other")
	case put.ExpireTime != nil && (!put.ExpireTime.IsValid() || put.ExpireTime.Seconds <= 0):
		return fmt.Errorf("expire_time is %v; it must be after 1970-01-01 and before the year 10000", put.ExpireTime.AsTime())
	default:
		return ValidateTTL("ttl", put.Ttl)
	}
}

// HasExpiry reports whether any of mutations has a time to live or an expiry time.
func HasExpiry(mutations []*keelsonv1.Mutation) bool {
	return slices.ContainsFunc(mutations, func(mutation *keelsonv1.Mutation) bool {
		if put := mutation.GetPut(); put != nil {
			return put.Ttl != nil || put.ExpireTime != nil
		}
		return mutation.GetIncrement().GetTtl() != nil
	})
}
