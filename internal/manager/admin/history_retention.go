package admin

import (
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const defaultHistoryRetention = 7 * 24 * time.Hour

// AddDefaultSettings returns the settings, which may be nil, of a table that is created under version. A restored table
// keeps those of its original.
func AddDefaultSettings(settings *keelsonv1.TableSettings, version id.ClusterVersion) *keelsonv1.TableSettings {
	settings = split.AddDefaultThresholds(settings, version)
	if version < id.ClusterVersion5 || settings.GetHistoryRetention() != nil || settings.GetOrigin() != nil {
		return settings
	}
	completed := &keelsonv1.TableSettings{HistoryRetention: durationpb.New(defaultHistoryRetention)}
	proto.Merge(completed, settings)
	return completed
}

// acceptHistoryRetention is acceptSettings for one field.
func (c *Call) acceptHistoryRetention(retention *durationpb.Duration) bool {
	switch duration := retention.AsDuration(); {
	case retention == nil:
		return true
	case !retention.IsValid() || duration != 0 && duration < time.Second || duration > limits.MaxTTL:
		c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "history_retention is %v; it must be 0, or from 1 s to 100 years", duration)
	default:
		return true
	}
	return false
}
