package promises

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

const kibibyte, mebibyte = 1 << 10, 1 << 20

// contractClient sends requests for one partition key through one transport.
type contractClient struct {
	*testing.T
	via transport
	key string
}

// checkContractHoldsWithoutFaults checks the promises that the random load does not reach.
func checkContractHoldsWithoutFaults(t *testing.T) {
	f := startFixture(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 2}}, 1)
	for _, via := range []transport{newNativeTransport("native", f.client), f.newHTTPTransport(f.ListNodes()[0])} {
		for name, check := range map[string]func(contractClient){
			"limits": checkLimits, "pages": checkPages, "request IDs": checkRequestIDs, "counters": checkCounters, "inbox": checkInboxOrder,
		} {
			t.Run(via.name+"/"+name, func(t *testing.T) { check(contractClient{t, via, t.Name()}) })
		}
	}
}

func (c contractClient) requireCode(expected, method string, body request) result {
	c.Helper()
	if body.Type == "" && body.PartitionKey == "" {
		body.PartitionKey = c.key
	}
	response := c.via.execute(method, body, recoveryLimit)
	if response.Code != expected || response.IsUnknown {
		c.Fatalf("%s returned code %q (%.300s), expected %q", method, response.Code, response.Message, expected)
	}
	return response
}

// makePuts returns count puts whose sort keys have 5 bytes and start at firstIndex.
func makePuts(firstIndex, count, valueSize int) (puts []mutation) {
	for index := range count {
		puts = append(puts, mutation{Put: &operand{SortKey: fmt.Sprintf("%05d", firstIndex+index), Value: make([]byte, valueSize)}})
	}
	return puts
}

// checkLimits requires that each limit is accepted, and that one more is refused with the limit and the actual size.
func checkLimits(c contractClient) {
	for _, current := range []struct {
		method      string
		limit       int
		makeRequest func(size int) request
	}{
		{methodWrite, kibibyte, func(size int) request {
			return request{PartitionKey: strings.Repeat("k", size), Mutations: makePuts(0, 1, 0)}
		}},
		{methodGet, kibibyte, func(size int) request { return request{SortKey: strings.Repeat("k", size)} }},
		{methodWrite, kibibyte, func(size int) request {
			return request{RequestID: strings.Repeat("r", size), Mutations: makePuts(0, 1, 0)}
		}},
		{methodWrite, mebibyte, func(size int) request { return request{Mutations: makePuts(0, 1, size)} }},
		{methodWrite, 1000, func(size int) request { return request{Mutations: makePuts(0, size, 0)} }},
		{methodWrite, 1000, func(size int) request {
			return request{Conditions: slices.Repeat([]condition{{SortKey: "absent"}}, size), Mutations: makePuts(0, 1, 0)}
		}},
		{methodWrite, 4 * mebibyte, func(size int) request {
			return request{Mutations: append(makePuts(0, 3, mebibyte), makePuts(3, 1, size-3*mebibyte-4*5)...)}
		}},
		{methodScan, 10_000, func(size int) request { return request{Limit: size} }},
		{methodCall, mebibyte, func(size int) request {
			return request{Type: accountType, WorkflowID: c.key, Method: queryMethod, Input: []byte("{}" + strings.Repeat(" ", size-2))}
		}},
	} {
		accepted := c.requireCode(codeOK, current.method, current.makeRequest(current.limit))
		message := c.requireCode(codeInvalidArgument, current.method, current.makeRequest(current.limit+1)).Message
		if !strings.Contains(message, strconv.Itoa(current.limit)) || !strings.Contains(message, strconv.Itoa(current.limit+1)) {
			c.Errorf("error %q does not name the limit %d and the size %d", message, current.limit, current.limit+1)
		}
		if found := c.requireCode(codeOK, methodGet, request{SortKey: "00000"}).Item; accepted.Version != 0 && found.Version > accepted.Version {
			c.Errorf("the refused write of size %d changed the item to version %d", current.limit+1, found.Version)
		}
	}
}

// checkPages requires that pages stay within 4 MiB and together hold each item once, in order.
func checkPages(c contractClient) {
	var expected []string
	for index := range 6 {
		puts := makePuts(index, 1, mebibyte)
		c.requireCode(codeOK, methodWrite, request{Mutations: puts})
		expected = append(expected, puts[0].Put.SortKey)
	}
	for _, isReverse := range []bool{false, true} {
		var actual []string
		for body := (request{Reverse: isReverse}); len(actual) == 0 || body.PageToken != ""; {
			page := c.requireCode(codeOK, methodScan, body)
			if len(page.Items) == 0 || len(page.Items) > 4 || len(actual) > len(expected) {
				c.Fatalf("a page has %d items of 1 MiB after the sort keys %v", len(page.Items), actual)
			}
			for _, found := range page.Items {
				actual = append(actual, found.SortKey)
			}
			body.PageToken = page.NextPageToken
		}
		if !slices.Equal(actual, expected) {
			c.Errorf("the pages hold %v, expected %v", actual, expected)
		}
		slices.Reverse(expected)
	}
}

func checkRequestIDs(c contractClient) {
	conditional := request{RequestID: "conditional", Conditions: []condition{{SortKey: "00000"}}, Mutations: makePuts(1, 1, 0)}
	first := c.requireCode(codeOK, methodWrite, request{RequestID: "put", Mutations: makePuts(0, 1, 0)})
	c.requireCode(codeConditionFailed, methodWrite, conditional)
	c.requireCode(codeOK, methodWrite, request{Mutations: []mutation{{Delete: &operand{SortKey: "00000"}}}})
	// The condition holds now, but the first result stands.
	c.requireCode(codeConditionFailed, methodWrite, conditional)
	if repeated := c.requireCode(codeOK, methodWrite, request{RequestID: "put", Mutations: makePuts(0, 1, 0)}); repeated.Version != first.Version {
		c.Errorf("the repeated write returned version %d, expected %d", repeated.Version, first.Version)
	}
	c.requireCode(codeInvalidArgument, methodWrite, request{RequestID: "put", Mutations: makePuts(0, 1, 1)})
	c.requireCode(codeInvalidArgument, methodCall, request{RequestID: "put", Type: accountType, WorkflowID: c.key, Method: queryMethod})
	c.requireCode(codeOK, methodWrite, request{PartitionKey: c.key + "/other", RequestID: "put", Mutations: makePuts(0, 1, 1)})
	if items := c.requireCode(codeOK, methodScan, request{}).Items; len(items) > 0 {
		c.Errorf("repeated or refused writes stored %v", items)
	}
	c.requireCode("not_found", methodWrite, request{Table: "missing", Mutations: makePuts(0, 1, 0)})
}

// checkCounters requires that an increment which cannot be evaluated fails its whole write.
func checkCounters(c contractClient) {
	for _, value := range []string{"text", "9223372036854775807"} {
		c.requireCode(codeConditionFailed, methodWrite, request{Mutations: []mutation{
			{Put: &operand{SortKey: countKey, Value: []byte(value)}}, {Increment: &operand{SortKey: countKey, Delta: 1}},
		}})
	}
	if items := c.requireCode(codeOK, methodScan, request{}).Items; len(items) > 0 {
		c.Errorf("failed writes stored %v", items)
	}
}

// checkInboxOrder requires that a call sees every message that was stored before it.
func checkInboxOrder(c contractClient) {
	const messageCount, handlerDuration = 10, 20 * time.Millisecond
	body := request{Type: accountType, WorkflowID: c.key, Method: applyMethod, Input: encodeJSON(command{Sleep: handlerDuration})}
	for range messageCount {
		c.requireCode(codeOK, methodSend, body)
	}
	body.Method = queryMethod
	if state := decodeJSON[accountState](c.requireCode(codeOK, methodCall, body).Output); state.StepCount != messageCount {
		c.Errorf("the call saw %d steps, expected %d", state.StepCount, messageCount)
	}
}
