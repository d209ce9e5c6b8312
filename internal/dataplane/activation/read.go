package activation

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// maxReadsPerStep bounds the gets and scans of one step.
const maxReadsPerStep = 1000

// itemRead is a read of a step, with a digest of the keys and versions that it returned.
type itemRead struct {
	request *keelsonv1.ItemRead
	digest  xxh3.Uint128
}

// handleRead needs no quorum confirmation: nothing that depends on it takes effect before the step's own round.
func (s *Service) handleRead(sender *worker, request *keelsonv1.ItemRead) {
	result := &keelsonv1.ItemReadResult{Id: request.Id}
	step := s.tasks[request.TaskId]
	switch {
	case step == nil || step.worker != sender || step.instance == nil || step.instance.step != step:
		result.Error = fencedMessage
	case len(step.reads) == maxReadsPerStep:
		result.Error = fmt.Sprintf("the step has made %d reads, which is the limit", maxReadsPerStep)
	default:
		if digest, err := s.executeRead(step.instance, request, result); err != nil {
			result.Error = truncateError(err.Error())
		} else {
			step.reads = append(step.reads, itemRead{request, digest})
		}
	}
	s.sendToWorker(sender, &keelsonv1.NodeBatch{ReadResults: []*keelsonv1.ItemReadResult{result}})
}

func (s *Service) executeRead(workflow *instance, request *keelsonv1.ItemRead, result *keelsonv1.ItemReadResult) (digest xxh3.Uint128, err error) {
	primary, table := workflow.primary, workflow.primary.GetID().GetTable()
	var items []*keelsonv1.Item
	switch {
	case request.Get != nil:
		if err := kv.ValidateKey("sort key", request.Get.SortKey); err != nil {
			return digest, err
		}
		result.Get = &keelsonv1.GetResponse{Item: s.config.Items.ReadItem(primary, table, workflow.key.workflowID, request.Get.SortKey)}
		items = append(items, result.Get.Item)
	case request.Scan != nil:
		request.Scan.PartitionKey = workflow.key.workflowID
		if err := kv.ValidateScan(request.Scan); err != nil {
			return digest, err
		}
		if result.Scan, err = kv.ScanItems(primary, table, request.Scan); err != nil {
			return digest, err
		}
		items = result.Scan.Items
	default:
		return digest, errors.New("item read has neither get nor scan")
	}
	summary := appendID(nil, result.Scan.GetNextPageToken())
	for _, item := range items {
		summary = binary.BigEndian.AppendUint64(appendID(summary, item.GetSortKey()), item.GetVersion())
	}
	return xxh3.Hash128(summary), nil
}

// areReadsCurrent repeats the step's reads, which makes the step serializable with all writes of the partition key.
func (s *Service) areReadsCurrent(step *task) bool {
	for _, read := range step.reads {
		if digest, err := s.executeRead(step.instance, read.request, &keelsonv1.ItemReadResult{}); err != nil || digest != read.digest {
			return false
		}
	}
	return true
}
