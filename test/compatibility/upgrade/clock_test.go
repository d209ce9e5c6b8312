package upgrade_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestFormat3NodesExpireItemAfterRestartUnderUpgradedManager(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, oldBinary: harness.GetFormat3Binary(t), newBinary: harness.GetBinary()}
	f.Cluster = harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1},
		Configure: func(spec *devcluster.Spec) { spec.Binary = f.oldBinary },
	})
	f.replaceBinary(f.newBinary, f.ListManagers()[0])
	f.WaitUntilHealthy()

	store := keelsonv1connect.NewStoreServiceClient(http.DefaultClient, "http://"+f.ListNodes()[0].HTTPAddress)
	expireTime := time.Now().Add(10 * time.Second)
	put := &keelsonv1.Mutation_Put{Put: &keelsonv1.Put{ExpireTime: timestamppb.New(expireTime)}}
	f.WaitUntil(timeout, "the write succeeds", func() error {
		_, err := store.Write(t.Context(), &keelsonv1.WriteRequest{
			PartitionKey: "key", RequestId: "write", Mutations: []*keelsonv1.Mutation{{Operation: put}},
		})
		return err
	})
	servers := slices.Concat(f.ListManagers(), f.ListNodes())
	f.Kill(servers...)
	time.Sleep(time.Until(expireTime.Add(2 * time.Second)))
	f.StartProcesses(servers...)
	f.WaitUntilHealthy()

	var response *keelsonv1.GetResponse
	f.WaitUntil(timeout, "the read succeeds", func() (err error) {
		response, err = store.Get(t.Context(), &keelsonv1.GetRequest{PartitionKey: "key"})
		return err
	})
	testutil.RequireValue(t, "the presence of the expired item", response.Item != nil, false)
}
