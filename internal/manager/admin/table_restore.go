package admin

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (th *TableHandler) handleGetLatestRestore(call *Call, request *wire.LatestRestore) {
	if th.term.IsRebuildStarting() {
		call.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering its tables from the nodes")
		return
	}
	call.respondWithResult(th.publisher.GetLatestRestore(request.OriginalTableId))
}

func (th *TableHandler) handleCreateRestoredTable(call *Call, restore *wire.RestoredTable) {
	th.createTable(call, cmp.Or(restore.Creation, &keelsonv1.CreateTableRequest{}), restore)
}

// finishRestore lets a table serve. The node that coordinates its restore calls it once every partition is complete.
func (th *TableHandler) finishRestore(call *Call, restored *wire.Table) {
	t := call.requireCurrentTable(restored.Name)
	switch {
	case t == nil:
		return
	case t.Info.Id != restored.Id:
		call.respondWithError(wire.Code_CODE_NOT_FOUND, "the restored table %010x has been dropped", restored.Id)
		return
	case t.Info.Settings.GetRestoring():
		info := proto.CloneOf(t.Info)
		info.Settings.Restoring = false
		info.Revision = th.tables.MakeRevision()
		info.SettingsRevision = info.Revision
		th.tables.ReplaceTableInfo(t, info)
	}
	call.respondWithResult(&keelsonv1.UpdateTableResponse{Table: t.DescribeTable()})
}

func (c *Call) refuseDuringRestore(p *view.Partition) {
	c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
		"table %q is being restored; run `keelson table drop --force`, and restore it again", p.Table.Info.Name)
}
