package manager

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// handleGetMedianTime lets a backup tell one wrong clock from a step of most clocks.
func (l *Leader) handleGetMedianTime(call *adminCall, request *wire.GetMedianTimeRequest) {
	medianTime := l.estimator.FindMedianTime(l.now, convertTime(id.Time(request.MaxSampleAge)), l.listClockSources())
	call.respondWithResult(&wire.GetMedianTimeResponse{Time: int64(medianTime)})
}
