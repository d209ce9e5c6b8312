// Command keelson is the server, the development cluster and the command-line client of Keelson.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/dilworth-freight/keelson/internal/tools/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful shutdown. The second has its default action and ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
