package agent

import (
	"fmt"
	"slices"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	maxWaitingLookupCount = 4096
	lookupTimeout         = time.Second
)

type tableLookup struct {
	name    string
	respond func(*wire.Response)
}

// tableLookups share one call to the manager at a time, so that clients with a wrong table name cannot overload it.
type tableLookups struct {
	admin *adminForwarder
	// waiting holds the lookups that arrived after the running call began, whose answer may be too old for them.
	waiting   []tableLookup
	isRunning bool
}

// ResolveTable answers whether a table exists. The routing table cannot tell that one does not, since it may be
// out of date. respond is called once, in this or a later call.
func (a *Agent) ResolveTable(now time.Duration, name string, respond func(*wire.Response)) {
	a.now = now
	if len(a.lookups.waiting) == maxWaitingLookupCount {
		respond(&wire.Response{Code: wire.Code_CODE_OVERLOADED, Message: fmt.Sprintf("%d table lookups wait for the manager", maxWaitingLookupCount)})
		return
	}
	a.lookups.waiting = append(a.lookups.waiting, tableLookup{name, respond})
	a.lookups.startTableLookups()
}

func (l *tableLookups) startTableLookups() {
	if l.isRunning || len(l.waiting) == 0 {
		return
	}
	batch := l.waiting
	l.waiting, l.isRunning = nil, true
	request := &wire.Request{Admin: &wire.Invocation{Method: "ListTables"}, TimeoutMs: uint32(lookupTimeout.Milliseconds())}
	l.admin.forwardCall(request, func(response *wire.Response) {
		l.isRunning = false
		var list keelsonv1.ListTablesResponse
		isAnswered := response.Code == wire.Code_CODE_OK && list.UnmarshalVT(response.Body) == nil
		for _, lookup := range batch {
			switch {
			case !isAnswered:
				lookup.respond(&wire.Response{Code: wire.Code_CODE_UNAVAILABLE, Message: response.Message})
			case slices.ContainsFunc(list.Tables, func(table *keelsonv1.TableInfo) bool { return table.Name == lookup.name }):
				lookup.respond(&wire.Response{})
			default:
				lookup.respond(&wire.Response{Code: wire.Code_CODE_NOT_FOUND, Message: fmt.Sprintf("table %.80q does not exist", lookup.name)})
			}
		}
	})
}
