package security_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

// checkBatch requires each call of a batch to be authorized by itself.
func checkBatch(t *testing.T, c *securedCluster) {
	get, err := (&keelsonv1.GetRequest{PartitionKey: "k"}).MarshalVT()
	testutil.RequireNoError(t, err)
	mutation := &keelsonv1.Mutation{Operation: &keelsonv1.Mutation_Delete{Delete: &keelsonv1.Delete{}}}
	write, err := (&keelsonv1.WriteRequest{PartitionKey: "k", Mutations: []*keelsonv1.Mutation{mutation}}).MarshalVT()
	testutil.RequireNoError(t, err)
	executeBatch := func(presented credential) (codes [2]connect.Code, _ error) {
		transport := &http.Transport{TLSClientConfig: presented.makeTLSConfig(t)}
		defer transport.CloseIdleConnections()
		stream, err := keelsonv1connect.NewBatchServiceClient(&http.Client{Transport: transport}, "https://"+c.node.HTTPAddress).Execute(
			t.Context(), &keelsonv1.BatchRequest{Calls: []*keelsonv1.BatchedCall{{Method: "Get", Request: get}, {Method: "Write", Request: write}}})
		testutil.RequireNoError(t, err)
		defer stream.Close()
		for stream.Receive() {
			for _, result := range stream.Msg().Results {
				codes[result.Index] = connect.Code(result.Code)
			}
		}
		return codes, stream.Err()
	}
	codes, err := executeBatch(c.issueCertificate(t, "batch-reader", "--grant", "reader"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, codes, [2]connect.Code{0, connect.CodePermissionDenied})
	_, err = executeBatch(c.useToken(""))
	testutil.RequireEqual(t, connect.CodeOf(err), connect.CodeUnauthenticated)
}
