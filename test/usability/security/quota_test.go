package security_test

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestDeniedWriteUsesNoQuota(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, func(*securedCluster) {})
	admin := c.issueCertificate(t, "ops", "--grant", "admin")
	runKeelson(t, append(admin.listFlags(),
		"table", "set", "default", "--node-bytes-per-second", "64KiB", "--endpoints", c.node.Address, "--timeout", "1m")...)
	_, err := c.newClient(t, c.issueCertificate(t, "other", "--grant", "reader:other")).Put(t.Context(), "k", "", make([]byte, 1<<20))
	checkErrorText(t, "write without a grant", err, "permission_denied")
	_, err = c.newClient(t, admin).Get(t.Context(), "k", "")
	testutil.RequireNoError(t, err)
	for _, node := range c.ListProcesses("node") {
		checkText(t, "metrics", admin.sendHTTP(t, node, "/metrics", ""), "keelson_requests_shed_total 0\n")
	}
}
