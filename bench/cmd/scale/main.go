// Command scale runs a scenario on a cluster of many machines. See docs/scale.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/dilworth-freight/keelson/bench/internal/scale"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := scale.NewCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
