package security_test

import (
	"bufio"
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestConsumerNeedsOnlyTheGrantOfItsTable(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, func(*securedCluster) {})
	administrator := c.newClient(t, c.issueCertificate(t, "ops", "--grant", "admin"))
	_, err := administrator.GetAdmin().UpdateTable(t.Context(), &keelsonv1.UpdateTableRequest{AddSubscription: "search"})
	testutil.RequireNoError(t, err)
	_, err = administrator.Put(t.Context(), "shipment-42", "", nil)
	testutil.RequireNoError(t, err)

	flags := append(c.issueCertificate(t, "consumer", "--grant", "worker:default").listFlags(), "--endpoints", c.node.Address)
	tail := exec.CommandContext(t.Context(), harness.GetBinary(), slices.Concat([]string{"subscription", "tail", "search"}, flags)...)
	output, err := tail.StdoutPipe()
	testutil.RequireNoError(t, err)
	var errorOutput strings.Builder
	tail.Stderr = &errorOutput
	testutil.RequireNoError(t, tail.Start())
	line, _ := bufio.NewReader(output).ReadString('\n')
	_, _ = tail.Process.Kill(), tail.Wait()
	checkText(t, "tail", line+errorOutput.String(), "shipment-42")
	checkText(t, "list", runKeelson(t, slices.Concat([]string{"subscription", "list"}, flags)...), "search")
}

func TestTailWithTableGrantAndOldRoutingReportsNoAbsence(t *testing.T) {
	t.Parallel()
	shape := devcluster.Shape{ManagerCount: 1, NodeCount: 3, PartitionCount: 1}
	cluster := harness.Start(t, harness.Options{Shape: shape, TLS: true, NetworkFaults: true})
	issuer, isolated := &securedCluster{certificateDirectory: filepath.Join(cluster.Directory, "certs")}, cluster.ListNodes()[0]
	flags := append(issuer.issueCertificate(t, "consumer", "--grant", "worker:default").listFlags(), "--endpoints", isolated.Address)
	cluster.WaitUntil(harness.RecoveryTimeout, "the node has a routing table", func() error {
		_, err := cluster.RunCommand(t.Context(), append([]string{"subscription", "list"}, flags...)...)
		return err
	})
	cluster.Isolate(isolated)
	admin := cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout)).GetAdmin()
	_, err := admin.UpdateTable(t.Context(), &keelsonv1.UpdateTableRequest{AddSubscription: "search"})
	testutil.RequireNoError(t, err)
	cluster.Kill(cluster.ListNodes()[1:]...)

	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.RecoveryTimeout)
	defer cancel()
	_, err = cluster.RunCommand(ctx, append([]string{"subscription", "tail", "search", "--timeout", harness.RecoveryTimeout.String()}, flags...)...)
	if err != nil && !strings.Contains(err.Error(), `has no subscription "search"`) {
		t.Logf("tail returned %v", err)
		err = nil
	}
	knownbug.ExpectFailure(t, err)
}
