// Command worker runs the freight example against a cluster, as the type "keelson.example.shipment".
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/workflow"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7410", "comma-separated native addresses of nodes")
	billingPath := flag.String("billing-file", "billing.jsonl", "file to which deliveries are appended")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := freight.SharedNamespace.RunWorker(ctx, workflow.Config{Endpoints: strings.Split(*endpoints, ",")}, *billingPath)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "worker:", err)
		os.Exit(1)
	}
}
