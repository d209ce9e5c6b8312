package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

const (
	// connectInterval is the time between overlapping TCP connection attempts. The kernel resends a lost SYN after
	// 1 s at the earliest, which would delay the recovery from a network split.
	connectInterval = 300 * time.Millisecond
	// connectTimeout follows the lookup. Each further address of the host adds connectInterval.
	connectTimeout = 1500 * time.Millisecond
	// The resolver gives each of up to maxNameServerCount name servers 5 s. After each nameServerDelay, a further lookup
	// starts at the next one.
	maxNameServerCount = 3
	nameServerDelay    = time.Second
	lookupTimeout      = 30 * time.Second
)

var errNameServerSkipped = errors.New("an earlier lookup is asking this name server")

// DialFunc is net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// connectTCP connects to any address of the host. dial, unless it is nil, also resolves the host.
func connectTCP(ctx context.Context, address string, dial DialFunc) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	_, parseError := netip.ParseAddr(host)
	hasName, addresses, timeout := parseError != nil && host != "", []string{address}, connectTimeout
	switch {
	case hasName && dial != nil:
		timeout += lookupTimeout
	case hasName:
		if addresses, err = lookUpHost(ctx, host); err != nil {
			return nil, err
		}
		for index, resolved := range addresses {
			addresses[index] = net.JoinHostPort(resolved, port)
		}
	}
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Duration(len(addresses)-1)*connectInterval)
	defer cancel()
	return connectAny(ctx, addresses, dial)
}

// lookUpHost returns the result of the system's resolver, unless a later name server knows the host sooner.
func lookUpHost(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	type result struct {
		addresses []string
		err       error
	}
	results, resolver := make(chan result, maxNameServerCount), net.DefaultResolver
	for skippedCount := range maxNameServerCount {
		go func() {
			if skippedCount == 0 {
				addresses, err := resolver.LookupHost(ctx, host)
				results <- result{addresses, err}
			} else if wait.Sleep(ctx, time.Duration(skippedCount)*nameServerDelay) {
				if addresses, err := skipNameServers(resolver, skippedCount).LookupHost(ctx, host); err == nil {
					results <- result{addresses, nil}
				}
			}
		}()
	}
	first := <-results
	return first.addresses, first.err
}

// skipNameServers returns a resolver that does not ask the first skippedCount name servers.
func skipNameServers(resolver *net.Resolver, skippedCount int) *net.Resolver {
	var mutex sync.Mutex
	var skipped []string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		mutex.Lock()
		if len(skipped) < skippedCount && !slices.Contains(skipped, address) {
			skipped = append(skipped, address)
		}
		isSkipped := slices.Contains(skipped, address)
		mutex.Unlock()
		if isSkipped {
			return nil, errNameServerSkipped
		}
		if resolver.Dial != nil {
			return resolver.Dial(ctx, network, address)
		}
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}}
}

// connectAny starts an attempt on the next address after each connectInterval or failure. It returns the first
// connection, or the first error once each address has failed.
func connectAny(ctx context.Context, addresses []string, dial DialFunc) (net.Conn, error) {
	type result struct {
		address    string
		connection net.Conn
		err        error
	}
	results := make(chan result)
	finished := make(chan struct{})
	defer close(finished)
	var firstError error
	for attempt := 0; ; attempt++ {
		address := addresses[attempt%len(addresses)]
		go func() {
			connection, err := dial(ctx, "tcp", address)
			select {
			case results <- result{address, connection, err}:
			case <-finished:
				if err == nil {
					_ = connection.Close()
				}
			}
		}()
		var next result
		select {
		case next = <-results:
		case <-time.After(connectInterval):
			select {
			case next = <-results:
			case <-time.After(wait.EstimateDialDelay()):
				continue
			}
		}
		if next.err == nil {
			return next.connection, nil
		}
		if firstError == nil {
			firstError = next.err
		}
		if index := slices.Index(addresses, next.address); index >= 0 {
			addresses = slices.Delete(addresses, index, index+1)
			attempt = index - 1
		}
		if len(addresses) == 0 {
			return nil, firstError
		}
	}
}
