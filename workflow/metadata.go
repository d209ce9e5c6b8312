package workflow

import (
	"context"
	"errors"
	"maps"

	"github.com/dilworth-freight/keelson/internal/base/limits"
)

// GetMetadata returns the metadata of the step's call, message or timer.
func (s *StepContext) GetMetadata() map[string]string { return s.execution.task.Metadata }

// SetMetadata sets the metadata of all timers, messages and effects of the step, which is otherwise that of GetMetadata.
// nil ends a trace.
func (s *StepContext) SetMetadata(metadata map[string]string) {
	s.err = errors.Join(s.err, limits.ValidateMetadata(metadata))
	s.execution.result.ReplacesMetadata, s.execution.result.Metadata = true, maps.Clone(metadata)
}

// PropagateContext is SetMetadata with the entries of GetMetadata, and those that Config.Propagator injects from ctx.
func (s *StepContext) PropagateContext(ctx context.Context) {
	metadata := map[string]string{}
	maps.Copy(metadata, s.GetMetadata())
	if propagator := s.execution.session.worker.config.Propagator; propagator != nil {
		propagator.InjectMetadata(ctx, metadata)
	}
	s.SetMetadata(metadata)
}

func (w *Worker) extractMetadata(ctx context.Context, metadata map[string]string) context.Context {
	if w.config.Propagator == nil || len(metadata) == 0 {
		return ctx
	}
	return w.config.Propagator.ExtractMetadata(ctx, metadata)
}
