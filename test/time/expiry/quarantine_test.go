package expiry_test

import (
	"crypto/rand"
	"errors"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestPurgedBytesLeaveQuarantinedReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{
		Shape:     devcluster.Shape{ManagerCount: 1, NodeCount: 2, PartitionCount: 1, ReplicaCount: 1},
		NodeFlags: []string{"--erasure-delay", "1s"},
	})
	f := fixture{cluster, t, cluster.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))}
	secret, abandoned := rand.Text(), f.FindPrimary(0)
	f.writeItems("customer", client.Put("", []byte(secret)))
	f.Kill(abandoned)
	f.WaitUntil(cleanupTimeout, "the partition is recovered", func() error {
		_, err := f.RunCommand(t.Context(), "partition", "force-recover", "0", "--allow-empty", "--yes")
		return err
	})
	f.StartProcesses(abandoned)
	f.WaitUntil(cleanupTimeout, "the replica is quarantined", func() error {
		if output := f.runCommand("quarantine", "list"); !strings.Contains(output, abandoned.Name+":replica-") {
			return errors.New(output)
		}
		return nil
	})
	f.runCommand("purge", "customer", "--yes")
	f.waitUntilNoErasureIsPending(f.FindPrimary(0))
	knownbug.ExpectFailure(t, checkErasure(abandoned, secret))
}
