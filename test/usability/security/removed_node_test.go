package security_test

import (
	"errors"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestCertificateOfRemovedNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, func(*securedCluster) {})
	removed := c.FindProcess("node-2")
	removed.Kill()
	admin := c.newClient(t, c.issueCertificate(t, "ops", "--grant", "admin")).GetAdmin()
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the node is removed", func() bool {
		_, err := admin.RemoveNode(t.Context(), &keelsonv1.RemoveNodeRequest{Node: removed.Name})
		return err == nil
	})
	time.Sleep(security.RecheckInterval)
	retired := credential{files: security.Files{CAFile: c.getPath("ca.crt"), CertFile: c.getPath("node-2.crt"), KeyFile: c.getPath("node-2.key")}}
	var violation error
	if conn, err := retired.dialNative(t, c.node, wire.Role_ROLE_CLIENT); err == nil {
		conn.Close()
		violation = errors.New("a node has accepted the certificate, whose role permits every call")
	}
	knownbug.ExpectFailure(t, violation)
}
