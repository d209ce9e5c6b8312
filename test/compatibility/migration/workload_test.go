package migration_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/examples/freight"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

// The workload is part of the archives, so none of this file's values can change.
const (
	// bulkTable has one partition with several chunks of rows, which also push the earlier writes out of the WAL.
	// singleTable has one replica of each partition, so the quarantined store has the only copy of some.
	defaultTable, bulkTable, singleTable = "default", "bulk", "single"

	itemCount, bulkItemCount, singleItemCount, shipmentCount = 400, 96, 60, 8

	// Each shipment has an undelivered effect, a message, a timer that is due, and a late one.
	effectCents, messageCents, timerCents, lateCents = 500, 9, 70, 1
	// deliveredShipment has one effect, which the sink has accepted.
	deliveredShipment = "delivered"

	longTTL, shortTTL = 12 * time.Hour, time.Second
)

type item struct {
	partitionKey, sortKey string
	// value is nil for a deleted item.
	value []byte
}

// makeItem returns the final state of an item of defaultTable or singleTable.
func makeItem(index int) item {
	made := item{fmt.Sprint("key-", index%40), fmt.Sprint("item-", index), fmt.Append(nil, "value-", index)}
	if index%7 == 0 {
		made.value = nil
	}
	return made
}

func makeBulkItem(index int) item {
	return item{fmt.Sprint("bulk-", index/3), fmt.Sprint(index), bytes.Repeat(fmt.Appendf(nil, "%07d,", index), 8<<10)}
}

func makeLoadItem(index int) item {
	return item{fmt.Sprint("load-", index), "", fmt.Append(nil, index)}
}

// cluster has clients of the HTTP API, which every release serves.
type cluster struct {
	*harness.Cluster
	t         *testing.T
	store     keelsonv1connect.StoreServiceClient
	workflows keelsonv1connect.WorkflowServiceClient
}

func newCluster(t *testing.T, options harness.Options) *cluster {
	c := &cluster{Cluster: harness.New(t, options), t: t}
	httpClient, url := &http.Client{Timeout: timeout}, c.ListNodes()[0].GetURL()
	c.store, c.workflows = keelsonv1connect.NewStoreServiceClient(httpClient, url), keelsonv1connect.NewWorkflowServiceClient(httpClient, url)
	return c
}

func (c *cluster) listServers() []*harness.Process {
	return slices.Concat(c.ListManagers(), c.ListNodes())
}

// callUntilSuccess repeats an idempotent call.
func callUntilSuccess[Request, Response any](c *cluster, method func(context.Context, *Request) (*Response, error), request *Request) (response *Response) {
	c.t.Helper()
	c.WaitUntil(timeout, fmt.Sprintf("%T succeeds", request), func() (err error) {
		response, err = method(c.t.Context(), request)
		return err
	})
	return response
}

// makeWrite sets a time to live unless ttl is 0.
func makeWrite(table string, written item, ttl time.Duration) *keelsonv1.WriteRequest {
	put := &keelsonv1.Put{SortKey: written.sortKey, Value: written.value}
	if ttl != 0 {
		put.Ttl = durationpb.New(ttl)
	}
	mutation := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Put{Put: put}}
	if written.value == nil {
		mutation.Operation = &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{SortKey: written.sortKey}}
	}
	return &keelsonv1.WriteRequest{Table: table, PartitionKey: written.partitionKey, Mutations: []*keelsonv1.Mutation{mutation}}
}

func (c *cluster) incrementCounter(table string) *keelsonv1.WriteResponse {
	c.t.Helper()
	increment := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Increment{Increment: &keelsonv1.Increment{Delta: 1}}}
	return callUntilSuccess(c, c.store.Write, &keelsonv1.WriteRequest{
		Table: table, PartitionKey: "counter", RequestId: "increment", Mutations: []*keelsonv1.Mutation{increment},
	})
}

// callShipment has the same request ID for the same shipment and cents.
func (c *cluster) callShipment(table, shipment, method string, cents int, delay time.Duration) string {
	c.t.Helper()
	input := fmt.Appendf(nil, `{"cents":%d}`, cents)
	if delay != 0 {
		input = fmt.Appendf(nil, `{"cents":%d,"delay_ms":%d}`, cents, delay.Milliseconds())
	}
	return string(callUntilSuccess(c, c.workflows.Call, &keelsonv1.CallRequest{
		Table: table, Type: freight.ShipmentType, Id: shipment, Method: method, Input: input, RequestId: fmt.Sprint("call-", cents),
	}).Output)
}

func (c *cluster) sendCharge(table, shipment string) {
	c.t.Helper()
	callUntilSuccess(c, c.workflows.Send, &keelsonv1.SendRequest{
		Table: table, Type: freight.ShipmentType, Id: shipment, Method: "charge", RequestId: "send",
		Input: fmt.Appendf(nil, `{"cents":%d}`, messageCents),
	})
}

func (c *cluster) describeShipment(table, shipment string) *keelsonv1.DescribeResponse {
	c.t.Helper()
	return callUntilSuccess(c, c.workflows.Describe, &keelsonv1.DescribeRequest{Table: table, Type: freight.ShipmentType, Id: shipment})
}

func visitLedger(ledger io.Reader, visit func(freight.LedgerEntry)) {
	for lines := bufio.NewScanner(ledger); lines.Scan(); {
		var entry freight.LedgerEntry
		if json.Unmarshal(lines.Bytes(), &entry) == nil {
			visit(entry)
		}
	}
}
