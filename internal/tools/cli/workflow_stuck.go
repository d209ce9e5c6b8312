package cli

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const maxConcurrentRetries = 64

func formatStuckReason(workflow *keelsonv1.WorkflowSummary) string {
	reason := formatEnum(workflow.StuckReason, "STUCK_REASON_")
	if workflow.Destination != "" {
		reason += " (" + workflow.Destination + ")"
	}
	return reason
}

// listRetriableWorkflows returns each workflow once that is parked, keeps losing its workers or has failing effects.
func (s *commandSession) listRetriableWorkflows(workflowType string) (*keelsonv1.ListResponse, error) {
	listed, err := s.listWorkflows(&keelsonv1.ListRequest{Table: s.table, Type: workflowType, Stuck: true}, 0)
	if err != nil {
		return nil, err
	}
	retriable := &keelsonv1.ListResponse{}
	isSelected := map[[2]string]bool{}
	for _, workflow := range listed.Workflows {
		isRetriable := workflow.StuckReason == keelsonv1.StuckReason_STUCK_REASON_PARKED ||
			workflow.StuckReason == keelsonv1.StuckReason_STUCK_REASON_LOST_WORKERS ||
			workflow.StuckReason == keelsonv1.StuckReason_STUCK_REASON_FAILING_EFFECTS
		if key := [2]string{workflow.Type, workflow.Id}; isRetriable && !isSelected[key] {
			isSelected[key] = true
			retriable.Workflows = append(retriable.Workflows, workflow)
		}
	}
	return retriable, nil
}

func (s *commandSession) retryStuckWorkflows(workflowType string) error {
	retriable, err := s.listRetriableWorkflows(workflowType)
	if err != nil {
		return err
	}
	var resumedCount atomic.Int64
	group, ctx := errgroup.WithContext(s.command.Context())
	group.SetLimit(maxConcurrentRetries)
	for _, workflow := range retriable.Workflows {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			_, err := invokeMethod(s, s.client.RetryWorkflow, &keelsonv1.RetryRequest{Table: s.table, Type: workflow.Type, Id: workflow.Id})
			if err == nil {
				resumedCount.Add(1)
			} else if !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("%s workflow %q: %w", workflow.Type, workflow.Id, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return markPartlyApplied(fmt.Errorf("resumed %d of %d workflows: %w", resumedCount.Load(), len(retriable.Workflows), err))
	}
	return s.printResult(retriable, "Resumed %d workflows of table %q", resumedCount.Load(), s.table)
}
