package security_test

import (
	"bufio"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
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
