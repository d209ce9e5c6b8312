package activation

import keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"

// resultGroupSize is the number of results whose cache misses overlap.
const resultGroupSize = 16

// handleResults handles those results that belong to this shard, in order.
func (s *Service) handleResults(sender *worker, results []*keelsonv1.TaskResult) {
	for len(results) > 0 {
		group := make([]*keelsonv1.TaskResult, 0, resultGroupSize)
		for ; len(results) > 0 && len(group) < resultGroupSize; results = results[1:] {
			if GetShardIndex(results[0].Id) == int(s.config.ShardIndex) {
				group = append(group, results[0])
			}
		}
		s.prefetchTasks(group)
		for _, result := range group {
			s.handleResult(sender, result)
		}
	}
}

// prefetchTasks reads the objects that results need. They have left the processor's cache while the worker had the tasks.
// Each loop follows one pointer of every task, so that its misses overlap (journal/regressions-of-the-run-engine.md).
func (s *Service) prefetchTasks(results []*keelsonv1.TaskResult) {
	tasks := make([]*task, 0, resultGroupSize)
	for _, result := range results {
		if found := s.tasks[result.Id]; found != nil {
			tasks = append(tasks, found)
		}
	}
	var sum uint64
	for _, t := range tasks {
		sum += t.id + uint64(t.since) + t.number + uint64(len(t.timer.name)) + uint64(t.messageTime)
	}
	for _, t := range tasks {
		if c := t.call; c != nil {
			sum += uint64(len(c.method)) + uint64(len(c.operation.RequestID)) + uint64(c.conflictCount)
		}
	}
	for _, t := range tasks {
		// The call of a fenced task may have been answered, and its Session then belongs to another request.
		if t.call != nil && t.instance.step == t {
			sum += t.call.operation.Session.GetId()
		}
		if t.instance != nil && t.instance.key.workflowID != "" {
			sum += uint64(t.instance.key.workflowID[0])
		}
	}
	s.prefetchSum = sum
}
