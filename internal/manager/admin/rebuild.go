package admin

import (
	"fmt"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func (rh *RecoveryHandler) handleContinueRebuild(call *Call, request *keelsonv1.ContinueRebuildRequest) {
	response := &keelsonv1.ContinueRebuildResponse{}
	if generation := fmt.Sprintf("%x", uint64(rh.term.GetGeneration())); request.Generation != generation {
		call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
			"the request is for manager generation %q, but the manager has generation %q",
			request.Generation, generation)
		return
	}
	if rh.lists.IsRebuildWaiting() {
		response.Blockers = rh.rebuilder.ListRebuildBlockers(request)
		if len(response.Blockers) == 0 {
			rh.rebuilder.EndRebuildWait()
		}
	}
	call.respondWithResult(response)
}
