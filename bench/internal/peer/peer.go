// Package peer holds what the systems that Keelson is compared with have in common: their command-line flags and
// their clients' retry loop. Each subpackage runs one system's server and implements loadgen.Target for it.
package peer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// ServerFlags locate one member of a peer's cluster.
type ServerFlags struct {
	Index int
	// ClientAddresses and PeerAddresses have one element for each member.
	ClientAddresses, PeerAddresses []string
	DataDirectory                  string
}

// BindFlags declares the flags that set f.
func (f *ServerFlags) BindFlags(flags *pflag.FlagSet) {
	flags.IntVar(&f.Index, "index", 0, "index of this member in the address lists")
	flags.StringSliceVar(&f.ClientAddresses, "client-addresses", nil, "client address of every member")
	flags.StringSliceVar(&f.PeerAddresses, "peer-addresses", nil, "replication address of every member")
	flags.StringVar(&f.DataDirectory, "data-dir", "", "data directory")
}

// Validate checks that the flags name one member.
func (f *ServerFlags) Validate() error {
	if f.Index < 0 || f.Index >= len(f.ClientAddresses) || len(f.ClientAddresses) != len(f.PeerAddresses) || f.DataDirectory == "" {
		return fmt.Errorf("index %d, %d client addresses, %d peer addresses and data directory %q do not describe a member",
			f.Index, len(f.ClientAddresses), len(f.PeerAddresses), f.DataDirectory)
	}
	return nil
}

// ClientFlags locate a peer's cluster.
type ClientFlags struct {
	Endpoints []string
	// AttemptTimeout is long in throughput runs, where a short one would repeat queued operations, and short in
	// failover runs, where a long one would hide the end of the election.
	AttemptTimeout time.Duration
}

// BindFlags declares the flags that set f.
func (f *ClientFlags) BindFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.Endpoints, "endpoints", nil, "client address of every member")
	flags.DurationVar(&f.AttemptTimeout, "attempt-timeout", 2*time.Second, "time after which an operation goes to the next member")
}

// RetryAttempts calls attempt until it succeeds or ctx ends.
func (f *ClientFlags) RetryAttempts(ctx context.Context, attempt func(context.Context) error) error {
	const retryDelay = 5 * time.Millisecond
	for {
		attemptContext, cancel := context.WithTimeout(ctx, f.AttemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %w", ctx.Err(), err)
		case <-time.After(retryDelay):
		}
	}
}

// EncodeKey joins the two keys of an item for a system with one key space.
func EncodeKey(partitionKey, sortKey string) []byte {
	key := make([]byte, 0, len(partitionKey)+1+len(sortKey))
	return append(append(append(key, partitionKey...), 0), sortKey...)
}

// GetOnlyPut returns the put of a write that consists of one put, which is all that kv and kv-write need.
func GetOnlyPut(request *keelsonv1.WriteRequest) (*keelsonv1.Put, error) {
	if mutations := request.GetMutations(); len(mutations) == 1 && mutations[0].GetPut() != nil {
		return mutations[0].GetPut(), nil
	}
	return nil, fmt.Errorf("a write other than one put: %w", errors.ErrUnsupported)
}
