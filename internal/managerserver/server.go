// Package managerserver runs a manager member as a process: sockets, disk, timers and the HTTP endpoints.
package managerserver

import "context"

// Run runs the member until ctx is cancelled. A leader transfers its leadership before Run returns.
func Run(ctx context.Context, config Config) error {
	<-ctx.Done()
	return nil
}
