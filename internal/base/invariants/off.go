//go:build !invariants

// Package invariants tells whether the binary was built with the tag "invariants", which makes a server check the
// invariants of its replicas after each event, and makes a use of freed memory of package offheap a fault. The simulator
// always checks the former.
package invariants

// Enabled is false by default, because the checks visit every replica of a shard. Turn it on to debug a real process
// (journal/node-core.md).
const Enabled = false
