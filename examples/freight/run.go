package freight

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/dilworth-freight/keelson/workflow"
)

// FeedFileName is the name of the carrier's feed, in the directory of the billing file.
const FeedFileName = "carrier-feed.jsonl"

// RunWorker runs the example's types and its sink until ctx ends.
func RunWorker(ctx context.Context, config workflow.Config, billingPath string) error {
	ledger, err := OpenLedger(billingPath)
	if err != nil {
		return err
	}
	worker := workflow.NewWorker(config)
	worker.Register(NewShipmentType(), NewFeedType(filepath.Join(filepath.Dir(billingPath), FeedFileName)))
	worker.RegisterSink(BillingSink, ledger.Record)
	return errors.Join(worker.Run(ctx), ledger.Close())
}
