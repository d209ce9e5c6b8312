package security_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestCertificateOfRemovedNodeIsRefused(t *testing.T) {
	t.Parallel()
	const refusal = "belonged to a node that was removed"
	c := startSecuredCluster(t, func(*securedCluster) {})
	removed := c.FindProcess("node-2")
	admin := c.newClient(t, c.issueCertificate(t, "ops", "--grant", "admin")).GetAdmin()
	waitForNodeState := func(expected string) {
		testutil.WaitUntil(t, harness.RecoveryTimeout, "node-2 is "+expected, func() bool {
			listing, _ := admin.ListNodes(t.Context(), &keelsonv1.ListNodesRequest{})
			return slices.ContainsFunc(listing.GetNodes(), func(node *keelsonv1.NodeInfo) bool {
				return node.Name == removed.Name && node.State == expected
			})
		})
	}
	waitForNodeState("up")
	c.removedNode.Store(removed)
	testutil.RequireNoError(t, removed.Signal(syscall.SIGSTOP))
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the node is removed", func() bool {
		_, err := admin.RemoveNode(t.Context(), &keelsonv1.RemoveNodeRequest{Node: removed.Name})
		return err == nil
	})
	retired := credential{files: security.Files{CAFile: c.getPath("ca.crt"), CertFile: c.getPath("node-2.crt"), KeyFile: c.getPath("node-2.key")}}
	for _, server := range []*devcluster.Process{c.node, c.FindProcess("node-1"), c.manager} {
		for _, role := range []wire.Role{wire.Role_ROLE_CLIENT, wire.Role_ROLE_NODE, wire.Role_ROLE_MANAGER} {
			testutil.WaitUntil(t, harness.RecoveryTimeout, fmt.Sprint(server.Name, " refuses the certificate for ", role), func() bool {
				conn, err := retired.dialNative(t, server, role)
				if err == nil {
					conn.Close()
				}
				return err != nil && strings.Contains(err.Error(), refusal)
			})
		}
		checkText(t, "the HTTP port of "+server.Name, retired.sendHTTP(t, server, "/metrics", ""), refusal)
	}

	// The manager closes the node's connection, so no heartbeat's response reports the removal.
	time.Sleep(security.RecheckInterval)
	testutil.RequireNoError(t, removed.Signal(syscall.SIGCONT))
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the removed node exits", func() bool { return !removed.IsRunning() })
	checkText(t, "the log of the removed node", removed.ReadLogTail(100), "was removed from the cluster")

	// A manager member of the removed machine has the same key.
	ctx, cancel := context.WithTimeout(t.Context(), harness.RecoveryTimeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, harness.GetBinary(), append([]string{
		"manager", "--data-dir", t.TempDir(), "--listen", removed.Address, "--managers", c.manager.Address + "," + removed.Address,
	}, retired.listFlags()...)...).CombinedOutput()
	checkText(t, "the log of the member with the removed key", string(output), "the member was removed from the manager")

	c.issueCertificate(t, removed.Name, "--grant", "node", "--host", "127.0.0.1", "--overwrite")
	testutil.RequireNoError(t, os.RemoveAll(removed.DataDirectory))
	testutil.RequireNoError(t, removed.Start())
	waitForNodeState("up")
}
