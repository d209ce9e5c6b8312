package admin

import (
	"cmp"
	"slices"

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

// hasExclusiveEpochs reports whether the claim of restore overlaps none of the restores that its node did not know. Concurrent
// restores may arrive in any order: one that claimed again would start above all others, and waste their ranges. But a claim below
// a restore that has ended is refused, because a later call under that name would continue its table with lower versions.
func (th *TableHandler) hasExclusiveEpochs(restore *wire.RestoredTable) bool {
	origin, previous := restore.Creation.GetSettings().GetOrigin(), restore.PreviousVersionEpoch
	epoch, knownEpochs := origin.GetVersionEpoch(), th.restoredEpochs[origin.GetOriginalTableId()]
	latest := th.publisher.GetLatestRestore(origin.GetOriginalTableId()).VersionEpoch
	if previous >= latest || epoch <= previous || len(knownEpochs) == 0 || previous < knownEpochs[0] {
		return previous == latest
	}
	isRestoring := map[uint32]bool{}
	for _, t := range th.tables.All {
		if other := t.Info.Settings.GetOrigin(); !t.IsDropped && other.GetOriginalTableId() == origin.GetOriginalTableId() {
			isRestoring[other.GetVersionEpoch()] = t.Info.Settings.GetRestoring()
		}
	}
	return !slices.ContainsFunc(knownEpochs, func(known uint32) bool {
		overlaps := known > previous && max(known, epoch)-min(known, epoch) < max(restore.EpochCount, 1)
		return overlaps || known > epoch && !isRestoring[known]
	})
}

// recordRestoredEpoch precedes the creation of the table of restore.
func (th *TableHandler) recordRestoredEpoch(restore *wire.RestoredTable) {
	origin := restore.Creation.GetSettings().GetOrigin()
	originalID, epoch := origin.GetOriginalTableId(), origin.GetVersionEpoch()
	if th.restoredEpochs == nil {
		th.restoredEpochs = map[uint64][]uint32{}
	}
	if epoch <= restore.PreviousVersionEpoch {
		delete(th.restoredEpochs, originalID)
		return
	}
	if th.restoredEpochs[originalID] == nil {
		th.restoredEpochs[originalID] = []uint32{restore.PreviousVersionEpoch}
	}
	th.restoredEpochs[originalID] = append(th.restoredEpochs[originalID], epoch)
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
