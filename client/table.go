package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// tableLookupTimeout bounds the wait for one node. It exceeds the node's own wait for the manager.
const tableLookupTimeout = 1500 * time.Millisecond

// waitForTable refreshes the routing until it has the table. Routing can be out of date, so only the manager can tell
// that the table does not exist. It returns nil if the next attempt should decide.
func (o *operation) waitForTable() error {
	name := o.destination.table
	// The caller gets the reason before its deadline.
	startTime := time.Now()
	unavailableTime := startTime.Add(time.Until(o.deadline) * 3 / 4)
	for ctx := o.getBoundedContext(); ctx.Err() == nil; {
		err := o.cluster.refreshRouting(ctx)
		switch {
		case errors.Is(err, transport.ErrRefused):
			return o.makeError(ErrUnauthenticated, err.Error())
		case err != nil:
			if ctx.Err() == nil || o.lastFailure == nil {
				o.lastFailure = err
			}
			continue
		case o.cluster.findTable(name) != nil:
			return nil
		}
		exists, err := o.resolveTable(ctx)
		switch {
		case err != nil:
			o.lastFailure = fmt.Errorf("table %.100q is not in the routing table, and the manager has not confirmed that: %w", name, err)
		case !exists:
			return o.makeError(ErrNotFound, fmt.Sprintf("table %.100q does not exist", name))
		default:
			o.lastFailure = fmt.Errorf("table %q exists, but its routing has not arrived", name)
			o.cluster.mutex.Lock()
			o.cluster.suggestReplacementLocked(startTime)
			o.cluster.mutex.Unlock()
		}
		if time.Now().After(unavailableTime) {
			return o.makeError(ErrUnavailable, o.lastFailure.Error())
		}
		wait.Sleep(ctx, o.retry.DrawBackoff(random))
	}
	return nil
}

// resolveTable asks the manager, through one node, whether the operation's table exists.
func (o *operation) resolveTable(ctx context.Context) (exists bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, min(tableLookupTimeout, time.Until(o.deadline)/2))
	defer cancel()
	source := o.selectServer()
	o.fallbackCount++
	connected, err := o.cluster.connectPeer(ctx, source)
	if err != nil {
		return false, err
	}
	response, err := connected.exchangeRequest(ctx, &wire.Request{ResolveTable: o.destination.table})
	switch {
	case err != nil:
		return false, fmt.Errorf("ask node %s: %w", source.address, err)
	case response.Code == wire.Code_CODE_OK, response.Code == wire.Code_CODE_NOT_FOUND:
		return response.Code == wire.Code_CODE_OK, nil
	default:
		return false, describeResponse(source, response)
	}
}
