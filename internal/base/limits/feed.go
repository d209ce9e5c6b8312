package limits

import (
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	// MaxSubscriptions bounds the subscriptions of one table.
	MaxSubscriptions = 8

	defaultFeedRetention = 7 * 24 * time.Hour
)

// GetFeedRetention returns the age of an unacknowledged change at which its subscription fails. settings may be nil.
func GetFeedRetention(settings *keelsonv1.TableSettings) time.Duration {
	if settings.GetFeedRetention() == nil {
		return defaultFeedRetention
	}
	return settings.FeedRetention.AsDuration()
}
