package admin

import (
	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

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

// bindTable records the table on which a backup call acts, so that a delayed attempt cannot reach a later one with its
// name. The result has the type of CreateTable's, because a restore uses both methods in one session.
func (th *TableHandler) bindTable(call *Call, request *keelsonv1.CreateTableRequest) {
	if th.tables.FindTable(request.Name) == nil {
		call.finishCall(&wire.Response{}) // It is not recorded, because a CreateTable can follow.
	} else if t := call.requireCurrentTable(request.Name); t != nil {
		call.respondWithResult(&keelsonv1.CreateTableResponse{Table: t.DescribeTable()})
	}
}

func (c *Call) refuseDuringRestore(p *view.Partition) {
	c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
		"table %q is being restored; run `keelson table drop --force`, and restore it again", p.Table.Info.Name)
}
