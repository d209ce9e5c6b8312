package verify

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/workflow"
)

// privateWorker runs the example's shipments under names that belong to one run of "keelson verify". No other worker
// receives its charges, and it receives no other work.
type privateWorker struct {
	namespace freight.Namespace

	mutex      sync.Mutex
	deliveries []checker.Delivery
}

func newPrivateWorker() *privateWorker {
	return &privateWorker{namespace: freight.Namespace("keelson.verify." + rand.Text()[:10] + ".")}
}

func (w *privateWorker) runWorker(ctx context.Context, config workflow.Config) error {
	worker := workflow.NewWorker(config)
	worker.Register(w.namespace.NewShipmentType())
	worker.RegisterSink(w.namespace.Qualify(freight.BillingSink), w.recordDelivery)
	return worker.Run(ctx)
}

func (w *privateWorker) recordDelivery(_ context.Context, effect workflow.Effect) error {
	var amount freight.Amount
	if err := effect.Decode(&amount); err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deliveries = append(w.deliveries, checker.Delivery{IdempotencyKey: effect.IdempotencyKey, WorkflowID: effect.WorkflowID, Cents: amount.Cents})
	return nil
}

func (w *privateWorker) listDeliveries() ([]checker.Delivery, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.deliveries), nil
}
