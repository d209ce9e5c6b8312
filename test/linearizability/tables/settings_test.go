package tables_test

import (
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestUpdateTableReturnsOnceEveryPrimaryHasSettings(t *testing.T) {
	t.Parallel()
	operator := harness.Start(t, harness.Options{}).NewClient(client.WithDefaultTimeout(4 * timeout)).GetAdmin()
	response, err := operator.UpdateTable(t.Context(), &keelsonv1.UpdateTableRequest{
		Settings: &keelsonv1.TableSettings{WorkflowsPaused: true}, Fields: []string{"workflows_paused"},
	})
	testutil.RequireNoError(t, err)
	listing, err := operator.ListTables(t.Context(), &keelsonv1.ListTablesRequest{})
	testutil.RequireNoError(t, err)
	for _, table := range []*keelsonv1.TableInfo{response.Table, listing.Tables[0]} {
		testutil.RequireValue(t, "partitions_updating", table.PartitionsUpdating, 0)
		testutil.RequireValue(t, "workflows_paused", table.Settings.GetWorkflowsPaused(), true)
	}
}
