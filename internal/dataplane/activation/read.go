package activation

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// maxReadsPerStep bounds the gets and scans of one step.
const maxReadsPerStep = 1000

// itemRead is a handler's get or scan, until its answer.
type itemRead struct {
	sender      *worker
	request     *keelsonv1.ItemRead
	reservation reservation
	waitLink    link[waiter]
	// loadError is set after a failed load for a client's call.
	loadError *partition.LoadError
}

func (r *itemRead) resumeWork(s *Service) { s.handleRead(r) }

// handleRead needs no quorum confirmation: nothing that depends on it takes effect before the step's own round. The
// step's read set makes it serializable with all writes of the partition key.
func (s *Service) handleRead(read *itemRead) {
	result := &keelsonv1.ItemReadResult{Id: read.request.Id}
	step := s.tasks[read.request.TaskId]
	if step == nil || step.worker != read.sender || step.instance == nil || step.instance.step != step {
		result.Error = fencedMessage
	} else if read.loadError != nil {
		step.readError, result.Error = read.loadError, read.loadError.Message
	} else if !s.reserveBudget(&read.reservation, &step.instance.member.reads, &read.waitLink, read) {
		return
	} else if err := s.executeRead(step, read.request, result); errors.Is(err, errNotLoaded) {
		s.loadForRead(step, read)
		return
	} else if err != nil {
		result.Error = truncateError(err.Error())
	}
	size := result.SizeVT() + taskOverheadBytes
	if read.reservation.budget != nil {
		s.chargeOutput(read.reservation.budget, len(result.Scan.GetItems()), size)
	}
	s.releaseReservation(&read.reservation)
	read.sender.unmeasuredBytes += size
	s.sendToWorker(read.sender, &keelsonv1.NodeBatch{ReadResults: []*keelsonv1.ItemReadResult{result}})
	s.config.Items.ReleasePage()
}

// loadForRead handles read again when the primary's misses are loaded. A failed load ends a client's call, and is retried
// for any other step.
func (s *Service) loadForRead(step *task, read *itemRead) {
	primary := step.instance.primary
	if !step.isClientCall() {
		s.loadWithReservation(primary, &read.reservation, func() { s.handleRead(read) })
		return
	}
	primary.LoadMisses(func(err *partition.LoadError) {
		if read.loadError = err; err == nil || isDamage(err) {
			s.handleRead(read)
		}
	})
}

func (s *Service) executeRead(step *task, request *keelsonv1.ItemRead, result *keelsonv1.ItemReadResult) (err error) {
	primary := step.instance.primary
	workflowID := step.instance.key.workflowID
	if step.reads == nil {
		s.openReadSet(step)
	}
	var isLoaded bool
	switch {
	case step.reads.CountReads() == maxReadsPerStep:
		return fmt.Errorf("the step has made %d reads, which is the limit", maxReadsPerStep)
	case request.Get != nil:
		if err := limits.ValidateKey("sort key", request.Get.SortKey); err != nil {
			return err
		}
		result.Get = &keelsonv1.GetResponse{}
		result.Get.Item, isLoaded = s.config.Items.ReadItem(primary, step.reads, request.Get.SortKey)
	case request.Scan != nil:
		request.Scan.PartitionKey = workflowID
		if err := limits.ValidateScan(request.Scan); err != nil {
			return err
		}
		result.Scan, isLoaded, err = s.config.Items.ScanItems(primary, step.reads, request.Scan)
	default:
		return errors.New("item read has neither get nor scan")
	}
	if err == nil && !isLoaded {
		return errNotLoaded
	}
	return err
}
