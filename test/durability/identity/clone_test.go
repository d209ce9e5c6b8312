package identity_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

// clone is a process on a copy of a node's directory, on another host and with the same advertised address.
type clone struct {
	logPath     string
	stopProcess func()
}

func startSplittableCluster(t *testing.T) (c *testCluster, voters []*harness.Process) {
	t.Helper()
	t.Parallel()
	c = &testCluster{t: t}
	c.Cluster = harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: 3, PartitionCount: 1}, NetworkFaults: true})
	c.RequireFileIdentity()
	c.client = c.NewClient()
	c.writeItems("first")
	c.waitUntilRedundant()
	return c, c.ListVoters(0)
}

// startCloneAtSameAddress cuts the clone off from unreachable.
func (c *testCluster) startCloneAtSameAddress(original *harness.Process, directory string, unreachable ...*harness.Process) clone {
	c.t.Helper()
	host := c.NewHost()
	c.SplitHosts(harness.Addresses{host.Address}, c.ListAddresses(unreachable...))
	testutil.RequireNoError(c.t, host.AddLocalAddress(netip.MustParseAddrPort(original.Address).Addr()))
	argv := slices.Concat(host.GetCommandPrefix(), original.Argv[slices.Index(original.Argv, harness.GetBinary()):],
		[]string{"--data-dir", directory, "--runtime-dir", c.t.TempDir()})
	log, err := os.Create(filepath.Join(c.Directory, "clone.log"))
	testutil.RequireNoError(c.t, err)
	defer log.Close()
	command := exec.CommandContext(c.t.Context(), argv[0], argv[1:]...)
	command.Stderr = log
	testutil.RequireNoError(c.t, command.Start())
	started := clone{log.Name(), sync.OnceFunc(func() {
		_ = command.Process.Kill() // It may have exited.
		_ = command.Wait()         // The error names the signal.
	})}
	c.t.Cleanup(started.stopProcess)
	return started
}

func (c *testCluster) waitForCloneLog(started clone, text string) {
	c.t.Helper()
	c.WaitUntil(waitTimeout, fmt.Sprintf("the clone logs %q", text), func() error {
		log, err := os.ReadFile(started.logPath)
		if !bytes.Contains(log, []byte(text)) {
			return errors.Join(fmt.Errorf("its log ends with:\n%s", log[max(0, len(log)-1000):]), err)
		}
		return nil
	})
}

// copyIdleDirectory returns a copy that has everything that original has synced, and leaves original paused.
func (c *testCluster) copyIdleDirectory(original *harness.Process) (directory string) {
	c.t.Helper()
	c.Pause(original)
	// The verdict shows that the signal has stopped every thread.
	c.WaitUntil(waitTimeout, "the original is down", func() error {
		if info := c.listNodes()[original.Name]; info.GetState() != "down" {
			return fmt.Errorf("the node is {%v}", info)
		}
		return nil
	})
	directory = c.t.TempDir()
	testutil.RequireNoError(c.t, os.CopyFS(directory, os.DirFS(original.BackingDirectory)))
	return directory
}

func TestCopyAtSameAddressDoesNotDisplaceRunningNode(t *testing.T) {
	c, voters := startSplittableCluster(t)
	original := voters[1]
	directory := c.copyIdleDirectory(original)
	c.Resume(original)
	c.WaitUntilHealthy()
	before := c.listNodes()[original.Name]
	c.waitForCloneLog(c.startCloneAtSameAddress(original, directory), nameTakenText)
	testutil.RequireValue(t, "the incarnation of the node", c.listNodes()[original.Name].Incarnation, before.Incarnation)
}

// The routing table cannot tell the two processes apart, so only the admission number does.
func TestOriginalOfCopyAtSameAddressAcknowledgesNothing(t *testing.T) {
	c, voters := startSplittableCluster(t)
	original, third := voters[1], voters[2]
	c.Split([]*harness.Process{original}, c.ListManagers())
	// The peers reach only the original, and the manager only the clone.
	started := c.startCloneAtSameAddress(original, c.copyIdleDirectory(original), voters[0], third)
	c.waitForCloneLog(started, "node is active")
	// The PROMOTE lists the number of the clone.
	c.movePrimary(third)
	c.writeItems("with the former primary")
	// A running manager would depose the primary, which is about to lose its quorum.
	c.Pause(c.ListManagers()...)
	c.Kill(voters[0])
	c.Resume(original)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if _, err := c.client.Put(ctx, "second", "", nil); err == nil {
		t.Fatal("a write was acknowledged with the vote of a process that the manager has replaced")
	}
}

func (c *testCluster) movePrimary(target *harness.Process) {
	c.t.Helper()
	c.WaitUntil(waitTimeout, target.Name+" is the primary", func() error {
		_, err := c.RunCommand(c.t.Context(), "partition", "move-primary", "0", target.Name)
		return err
	})
}

// The original and the primary are a quorum behind a cut. The copy and the third voter must not become a second one.
func TestCopyOfCutOffNodeFormsNoSecondQuorum(t *testing.T) {
	c, voters := startSplittableCluster(t)
	primary, original, third := voters[0], voters[1], voters[2]
	// No SEAL may reach the two before the cut.
	c.Pause(c.ListManagers()...)
	c.Split([]*harness.Process{primary, original}, append(c.ListManagers(), third))
	directory := c.copyDirectory(original)
	c.Resume(c.ListManagers()...)
	started := c.startCloneAtSameAddress(original, directory, primary)
	c.waitForCloneLog(started, "node is active")
	time.Sleep(25 * time.Second)
	if described := c.DescribePartition(0); described.Primary != "" {
		t.Fatalf("the partition is {%v}, expected no primary on the side of the copy", described)
	}
	started.stopProcess()
	original.AllowExit()
	c.HealNetwork()
	c.writeItems("after the cut")
	c.requireItems()
}

func TestClusterIDPreventsSecondCluster(t *testing.T) {
	c := startCluster(t, 3)
	clusterID := c.GetStatus().ClusterId
	requireRefusal := func(expected string, arguments ...string) {
		c.WaitUntil(waitTimeout, fmt.Sprintf("%q is refused", arguments), func() error {
			_, err := c.RunCommand(t.Context(), append(arguments, "--timeout", "2s")...)
			if err == nil {
				t.Fatalf("%q has succeeded, expected an error with %q", arguments, expected)
			} else if strings.Contains(err.Error(), expected) {
				return nil
			}
			return err
		})
	}
	_, err := c.RunCommand(t.Context(), "status", "--cluster-id", clusterID)
	testutil.RequireNoError(t, err)
	requireRefusal("cluster ID mismatch", "status", "--cluster-id", "0123456789abcdef")
	requireRefusal("16 hexadecimal digits", "status", "--cluster-id", "production")

	c.Kill(c.ListProcesses()...)
	for _, process := range append(slices.Clone(c.managers), c.nodes[0]) {
		c.WipeData(process)
		process.Argv = append(process.Argv, "--cluster-id", clusterID)
		c.StartProcesses(process)
	}
	requireRefusal("has --cluster-id "+clusterID, "cluster", "init")
	requireRefusal("has not joined cluster", "status", "--cluster-id", clusterID, "--endpoints", c.nodes[0].Address)
}
