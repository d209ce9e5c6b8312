package maintenance

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// HandleGetHistory answers with a keelsonv1.GetHistoryResponse.
func (i *Inspector) HandleGetHistory(request *keelsonv1.GetHistoryRequest, respond partition.Responder) error {
	if err := i.records.ValidateKey(record.Key{Type: request.Type, ID: request.Id}); err != nil {
		return err
	}
	if i.instances.RefuseWithoutTime(respond) {
		return nil
	}
	expiry := kv.NewExpiryCheck(i.records.Primary)
	page, err := i.records.ReadHistory(request, expiry.ExpireRecord)
	if err != nil {
		return err
	}
	if refusal := expiry.GetRefusal(); refusal != nil {
		respond(kv.MakeError(refusal.Code, refusal.Message))
	} else {
		respondAfterBarrier(i.records, record.MakeBodyResponse(page), respond)
	}
	return nil
}

// HandleListTypes answers with a keelsonv1.ListTypesResponse.
func (i *Inspector) HandleListTypes(request *keelsonv1.ListTypesRequest, respond partition.Responder) error {
	if err := limits.ValidatePartitionKey("workflow ID", request.Id); err != nil {
		return err
	}
	if err := partition.ValidateOwnership(i.records.Primary, "workflow ID", request.Id); err != nil {
		return err
	}
	var types []string
	areLoaded := true
	for _, kind := range [...]keys.Kind{record.KindControl, record.KindOutbox, record.KindState, keys.KindHistory} {
		found, isLoaded := i.findTypes(i.records.MakeIDPrefix(request.Id, kind))
		types, areLoaded = append(types, found...), areLoaded && isLoaded
	}
	if !areLoaded {
		return record.ErrNotLoaded
	}
	slices.Sort(types)
	types = slices.Compact(types)
	response := &keelsonv1.ListTypesResponse{Types: types[:min(len(types), record.MaxDescribedEntries)]}
	response.IsTruncated = len(response.Types) < len(types)
	respondAfterBarrier(i.records, record.MakeBodyResponse(response), respond)
	return nil
}

// findTypes reads the first record of each type under prefix, and stops above record.MaxDescribedEntries types.
func (i *Inspector) findTypes(prefix []byte) (types []string, isLoaded bool) {
	query := partition.Query{Range: record.MakePrefixRange(prefix), RowLimit: 1, Summarize: record.SummarizeState}
	for isFound := true; isFound && len(types) <= record.MaxDescribedEntries; {
		isFound = false
		isLoaded = i.records.TryScan(query, func(key, _ []byte) bool {
			workflowType, _ := record.SplitName(key[len(prefix):])
			types, isFound = append(types, workflowType), true
			return false
		})
		if !isLoaded {
			return nil, false
		}
		if isFound {
			query.Start = keys.MakePrefixEnd(record.AppendName(slices.Clip(prefix), types[len(types)-1]))
		}
	}
	return types, true
}
