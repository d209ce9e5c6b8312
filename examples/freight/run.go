package freight

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/dilworth-freight/keelson/workflow"
)

// FeedFileName is the name of the carrier's feed, in the directory of the billing file.
const FeedFileName = "carrier-feed.jsonl"

// Namespace precedes the names of the example's types and sinks. All workers that register a name share its work,
// so on a cluster that has other applications the example must not be "shipment" and "billing".
type Namespace string

const (
	// DevNamespace is for a cluster that belongs to the example. The package's methods and constants refer to it.
	DevNamespace Namespace = ""
	// SharedNamespace is for any other cluster.
	SharedNamespace Namespace = "keelson.example."
)

// Qualify returns name, which is one of the package's types or sinks, in the namespace.
func (n Namespace) Qualify(name string) string { return string(n) + name }

// RunWorker runs the example's types and sinks until ctx ends.
func (n Namespace) RunWorker(ctx context.Context, config workflow.Config, billingPath string) error {
	ledger, err := OpenLedger(billingPath)
	if err != nil {
		return err
	}
	worker := workflow.NewWorker(config)
	worker.Register(n.NewShipmentType(), n.NewContainerType(), n.NewFeedType(filepath.Join(filepath.Dir(billingPath), FeedFileName)))
	worker.RegisterSink(n.Qualify(BillingSink), ledger.Record)
	workflow.RegisterReplySink(worker, n.Qualify(PaymentSink), AuthorizePayment)
	return errors.Join(worker.Run(ctx), ledger.Close())
}
