package manager

import (
	"google.golang.org/protobuf/proto"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// finishRestore lets a table serve. The node that coordinates its restore calls it once every partition is complete.
func (l *Leader) finishRestore(call *adminCall, restored *wire.Table) {
	t := call.requireCurrentTable(restored.Name)
	switch {
	case t == nil:
		return
	case t.info.Id != restored.Id:
		call.respondWithError(wire.Code_CODE_NOT_FOUND, "the restored table %010x has been dropped", restored.Id)
		return
	case t.info.Settings.GetRestoring():
		info := proto.CloneOf(t.info)
		info.Settings.Restoring = false
		info.Revision = l.makeRevision()
		info.SettingsRevision = info.Revision
		l.replaceTableInfo(t, info)
	}
	call.respondWithResult(&keelsonv1.UpdateTableResponse{Table: t.describeTable()})
}

// bindTable records the table on which a backup call acts, so that a delayed attempt cannot reach a later one with its name.
// The result has the type of CreateTable's, because a restore uses both methods in one session.
func (l *Leader) bindTable(call *adminCall, request *keelsonv1.CreateTableRequest) {
	if l.findTable(request.Name) == nil {
		call.finishCall(&wire.Response{}) // It is not recorded, because a CreateTable can follow.
	} else if t := call.requireCurrentTable(request.Name); t != nil {
		call.respondWithResult(&keelsonv1.CreateTableResponse{Table: t.describeTable()})
	}
}

func (c *adminCall) refuseDuringRestore(p *partitionState) {
	c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
		"table %q is being restored; run `keelson table drop --force`, and restore it again", p.table.info.Name)
}
