package verify

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

const (
	finalReaderCount = 16
	retryInterval    = 50 * time.Millisecond
)

// Finish stops the load, reads every key and workflow a last time, and returns the history. It retries until every
// final read has succeeded and every message and charge has been delivered, or ctx ends; the checker then reports what
// is missing. ledgerPatterns match the billing files; without any, the history has no deliveries.
//
// The error reports unreadable billing files and responses that break the API contract. The history is always valid.
func (l *Load) Finish(ctx context.Context, ledgerPatterns ...string) (*checker.History, error) {
	return l.finishLoad(ctx, func() ([]checker.Delivery, error) { return ReadLedger(ledgerPatterns...) }, len(ledgerPatterns) == 0)
}

func (l *Load) finishLoad(ctx context.Context, listDeliveries func() ([]checker.Delivery, error), skipLedger bool) (*checker.History, error) {
	l.Stop()
	itemKeys, workflowIDs := listKeys(l.ListOperations(0))
	l.readFinalState(ctx, itemKeys, false)
	history := &checker.History{}
	var ledgerErr error
	for len(workflowIDs) > 0 && ctx.Err() == nil && ledgerErr == nil {
		l.readFinalState(ctx, workflowIDs, true)
		history.Deliveries, ledgerErr = listDeliveries()
		workflowIDs = l.listPendingWorkflows(history.Deliveries, skipLedger)
		if len(workflowIDs) > 0 {
			time.Sleep(retryInterval)
		}
	}
	history.Operations = l.ListOperations(0)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return history, errors.Join(append(l.failures, ledgerErr)...)
}

func listKeys(operations []checker.Operation) (itemKeys, workflowIDs []string) {
	isWorkflow := map[string]bool{}
	for _, operation := range operations {
		isWorkflow[operation.Key] = operation.Step != nil
	}
	for _, key := range slices.Sorted(maps.Keys(isWorkflow)) {
		if isWorkflow[key] {
			workflowIDs = append(workflowIDs, key)
		} else {
			itemKeys = append(itemKeys, key)
		}
	}
	return itemKeys, workflowIDs
}

// readFinalState reads each key until it succeeds or ctx ends.
func (l *Load) readFinalState(ctx context.Context, keys []string, isWorkflow bool) {
	var readers sync.WaitGroup
	for reader := range finalReaderCount {
		c := l.newCaller(len(l.streams)*callersPerStream + reader)
		readers.Go(func() {
			for index := reader; index < len(keys) && ctx.Err() == nil; {
				operation := c.newOperation(keys[index])
				operation.Final = true
				if isWorkflow {
					c.readWorkflow(&operation)
				} else {
					c.scanItems(&operation, &checker.Scan{Limit: maxScanLimit})
				}
				l.recordOperation(nil, operation)
				if operation.Outcome == checker.OutcomeOK {
					index += finalReaderCount
				} else {
					time.Sleep(retryInterval)
				}
			}
		})
	}
	readers.Wait()
}

// listPendingWorkflows returns the workflows whose violations a pending message or delivery could explain.
func (l *Load) listPendingWorkflows(deliveries []checker.Delivery, skipLedger bool) []string {
	operations := slices.DeleteFunc(l.ListOperations(0), func(operation checker.Operation) bool { return operation.Step == nil })
	report := checker.Check(&checker.History{Operations: operations, Deliveries: deliveries}, checker.Options{SkipLedger: skipLedger})
	var workflowIDs []string
	for _, violation := range report.Violations {
		if violation.Property == checker.PropertyLedger || violation.Property == checker.PropertyDurability {
			workflowIDs = append(workflowIDs, violation.Key)
		}
	}
	return slices.Compact(workflowIDs)
}
