package admin

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/manager/nodes"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// handleGetMedianTime lets a backup tell one wrong clock from a step of most clocks.
func (ch *ClockHandler) handleGetMedianTime(call *Call, request *wire.GetMedianTimeRequest) {
	medianTime := ch.clock.Estimator.FindMedianTime(ch.term.Now, nodes.ConvertTime(id.Time(request.MaxSampleAge)),
		ch.clock.ListClockSources())
	call.respondWithResult(&wire.GetMedianTimeResponse{Time: int64(medianTime)})
}
