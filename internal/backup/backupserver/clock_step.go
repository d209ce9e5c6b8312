package backupserver

import (
	"context"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const medianTimeout, medianPollInterval = 20 * time.Second, 250 * time.Millisecond

// estimateStepTotal returns wire.BackupSummary.StepTotal for state, which was read before readTime. It includes a step forward
// that the cluster's time has not followed yet, because the cluster of a restore has. The coordinator's wall clock can show
// that step before the manager does, so its lead counts unless a majority refutes it: a sum that is too low ends a delay early.
func (s *Service) estimateStepTotal(ctx context.Context, state *wire.BackupControlState, readTime time.Time) int64 {
	lead, threshold := state.WallClockLead, clustertime.StepThreshold.Microseconds()
	if lead > state.UnacceptedStep+threshold {
		if medianTime := s.fetchMedianTime(ctx, readTime); medianTime != 0 {
			lead = min(lead, medianTime-state.PresentTime)
		}
	}
	if lead <= threshold {
		lead = 0
	}
	return state.StepTotal + max(state.UnacceptedStep, lead)
}

// fetchMedianTime returns an upper bound of the median of the wall clocks at readTime, from samples that were taken since.
// It returns 0 if the manager has none within medianTimeout.
func (s *Service) fetchMedianTime(ctx context.Context, readTime time.Time) int64 {
	connected, err := s.config.GetClient()
	if err != nil || s.config.GetClusterVersion() < id.ClusterVersion4 {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, medianTimeout)
	defer cancel()
	for wait.Sleep(ctx, medianPollInterval) {
		request, response := &wire.GetMedianTimeRequest{MaxSampleAge: time.Since(readTime).Microseconds()}, &wire.GetMedianTimeResponse{}
		if err := connected.InvokeAdmin(ctx, "GetMedianTime", request, response); err == nil && response.Time != 0 {
			return response.Time - request.MaxSampleAge
		}
	}
	return 0
}
