package workerhub

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestUnavailableResidentDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionCount = 4
		definition := &keelsonv1.WorkflowType{Name: "feed"}
		var healthyIDs []string
		for index := range 1000 {
			workflowID := fmt.Sprint(index)
			definition.ResidentIds = append(definition.ResidentIds, workflowID)
			if layout.New(partitionCount).FindKey(workflowID) != 0 {
				healthyIDs = append(healthyIDs, workflowID)
			}
		}
		var createdCount atomic.Int64
		var isRepaired atomic.Bool
		hub := New(Config{
			Logger:     slog.New(slog.DiscardHandler),
			FindTable:  func(string) *wire.Table { return &wire.Table{Id: 1, PartitionCount: partitionCount} },
			CopyLeaves: func(id.Table) layout.Leaves { return layout.NewLeaves(layout.New(partitionCount)) },
			Invoke: func(ctx context.Context, _, workflowID, _ string, _ []byte) ([]byte, error) {
				isUnavailable := layout.New(partitionCount).FindKey(workflowID) == 0 || workflowID == healthyIDs[0]
				if isUnavailable && !isRepaired.Load() {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				createdCount.Add(1)
				return nil, nil
			},
		})
		go hub.startResidents(t.Context(), definition)
		time.Sleep(10 * time.Second)
		testutil.RequireValue(t, "the count of residents", int(createdCount.Load()), len(healthyIDs)-1)
		isRepaired.Store(true)
		time.Sleep(10 * time.Second)
		testutil.RequireValue(t, "the count after the repair", int(createdCount.Load()), len(definition.ResidentIds))
	})
}
