package workerhub

import (
	"context"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/workflowcore"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const residentAttemptTimeout, residentRetryInterval = 5 * time.Second, time.Second

// startResidents creates the registered resident workflows, and again in each later table of the same name, until ctx ends.
func (h *Hub) startResidents(ctx context.Context, definition *keelsonv1.WorkflowType) {
	var startedTableID uint64
	for missCount := 0; ctx.Err() == nil; wait.Sleep(ctx, residentRetryInterval) {
		table := h.config.FindTable(definition.ResidentTable)
		if table == nil {
			if missCount++; needsWarning(missCount) {
				h.config.Logger.Warn("the table of resident workflows does not exist",
					"type", definition.Name, "table", definition.ResidentTable)
			}
		} else if table.Id != startedTableID {
			h.createResidents(ctx, definition, h.config.CopyLeaves(id.Table(table.Id)))
			startedTableID = table.Id
		}
	}
}

func needsWarning(failureCount int) bool { return failureCount%60 == 10 }

// createResidents retries until the residents exist or ctx ends. No partition waits for another.
func (h *Hub) createResidents(ctx context.Context, definition *keelsonv1.WorkflowType, leaves layout.Leaves) {
	idsByPartition := map[uint32][]string{}
	for _, workflowID := range definition.ResidentIds {
		index := leaves.FindKey(workflowID)
		idsByPartition[index] = append(idsByPartition[index], workflowID)
	}
	var partitions sync.WaitGroup
	for _, workflowIDs := range idsByPartition {
		partitions.Go(func() { h.createPartitionResidents(ctx, definition, workflowIDs) })
	}
	partitions.Wait()
}

// createPartitionResidents moves an ID that fails to the end of pendingIDs, because its workflow may be damaged.
func (h *Hub) createPartitionResidents(ctx context.Context, definition *keelsonv1.WorkflowType, pendingIDs []string) {
	for failureCount := 0; len(pendingIDs) > 0 && ctx.Err() == nil; pendingIDs = pendingIDs[1:] {
		workflowID := pendingIDs[0]
		body, err := (&wire.StartResidentRequest{Type: definition.Name, Id: workflowID}).MarshalVT()
		if err == nil {
			attemptContext, cancel := context.WithTimeout(ctx, residentAttemptTimeout)
			_, err = h.config.Invoke(attemptContext, definition.ResidentTable, workflowID, workflowcore.MethodStartResident, body)
			cancel()
		}
		if err == nil {
			continue
		}
		if failureCount++; needsWarning(failureCount) {
			h.config.Logger.Warn("cannot start a resident workflow", "type", definition.Name, "id", workflowID, "error", err)
		}
		pendingIDs = append(pendingIDs, workflowID)
		wait.Sleep(ctx, residentRetryInterval)
	}
}
