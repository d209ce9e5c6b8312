package rollback

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.RunCommand(f.t.Context(), arguments...)
	testutil.RequireNoError(f.t, err)
	return output
}

// waitForSuffix returns the ID of the only suffix of node.
func (f *fixture) waitForSuffix(node *harness.Process) (suffixID string) {
	f.t.Helper()
	f.WaitUntil(stepTimeout, node.Name+" lists one suffix", func() error {
		var list struct {
			Suffixes []struct{ ID, Node, Table string }
		}
		testutil.RequireNoError(f.t, json.Unmarshal([]byte(f.runCommand("suffix", "list", "--json")), &list))
		count := 0
		for _, suffix := range list.Suffixes {
			if suffix.Node == node.Name && suffix.Table == "default" {
				suffixID = suffix.ID
				count++
			}
		}
		if count != 1 {
			return fmt.Errorf("the list is %+v", list)
		}
		return nil
	})
	return suffixID
}

func (f *fixture) requireRefusal(expected string, arguments ...string) {
	f.t.Helper()
	if _, err := f.RunCommand(f.t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("%q returned the error %v, expected %q", arguments, err, expected)
	}
}

// No disk is changed. Each outage leaves a write with an unknown outcome on a primary that returns after the failover.
func TestTwoOutagesNeedNoOperator(t *testing.T) {
	f := startFixture(t, harness.Options{})
	first := f.CrashDuringWrite("unacknowledged-1")
	f.StartProcesses(harness.Exclude(f.ListNodes(), first)...)
	f.putItem("acknowledged-1")
	second := f.CrashDuringWrite("unacknowledged-2")
	f.StartProcesses(harness.Exclude(f.ListNodes(), second)...)
	f.putItem("acknowledged-2")
	f.StartProcesses(second)
	suffixIDs := []string{f.waitForSuffix(first), f.waitForSuffix(second)}
	f.WaitUntilHealthy()
	f.WaitForStatus(stepTimeout, "nothing is quarantined, and there is no warning", func(status *keelsonv1.GetStatusResponse) bool {
		return status.QuarantinedCount == 0 && len(status.Warnings) == 0
	})
	testutil.RequireValue(t, "the number of acknowledged items", f.countItems("acknowledged-"), 2)
	testutil.RequireValue(t, "the number of discarded items", f.countItems("unacknowledged-"), 0)

	f.Restart(first)
	f.WaitUntilHealthy()
	testutil.RequireValue(t, "the suffix after a restart", f.waitForSuffix(first), suffixIDs[0])
	f.requireRefusal("suffix list", "suffix", "read", "nothing")
	f.requireRefusal("has no suffix", "suffix", "delete", first.Name+":../identity.json", "--yes")
	f.requireRefusal("--yes", "suffix", "delete", suffixIDs[0])
	for index, suffixID := range suffixIDs {
		expected := regexp.MustCompile(fmt.Sprintf(`put +key +unacknowledged-%[1]d +unacknowledged-%[1]d\n`, index+1))
		if output := f.runCommand("suffix", "read", suffixID); !expected.MatchString(output) {
			t.Errorf("the changes of %s are %q, expected %q", suffixID, output, expected)
		}
		f.runCommand("suffix", "delete", suffixID, "--yes")
		if output := f.runCommand("suffix", "list"); strings.Contains(output, suffixID) {
			t.Errorf("the list is %q after the deletion of %s", output, suffixID)
		}
		f.requireRefusal("has no suffix", "suffix", "read", suffixID)
	}
}

// The first node has more files than a page of the list, and each of them is larger than a page of changes.
func TestSuffixCommandsJoinPages(t *testing.T) {
	const fileCount, entryCount = 2100, 6
	f := startFixture(t, harness.Options{})
	suffix := &wire.Suffix{Partition: 1}
	for index := range uint64(entryCount) {
		var batch partition.Batch
		batch.Put([]byte("row"), make([]byte, 100<<10))
		suffix.Entries = append(suffix.Entries, &wire.Entry{Index: index + 1, Payload: batch})
	}
	name := datadir.DescribeSuffix(suffix).Name
	nodes := f.ListNodes()[:2]
	for _, node := range nodes {
		f.Terminate(node)
		directory, err := datadir.Open(node.BackingDirectory, datadir.RoleNode, node.Name)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(directory.SaveSuffix(suffix), directory.Close()))
	}
	path := filepath.Join(nodes[0].BackingDirectory, "suffixes")
	for suffix.Partition = 2; suffix.Partition <= fileCount; suffix.Partition++ {
		testutil.RequireNoError(t, os.Link(filepath.Join(path, name), filepath.Join(path, datadir.DescribeSuffix(suffix).Name)))
	}
	f.StartProcesses(nodes...)
	f.WaitUntilHealthy()
	list := f.runCommand("suffix", "list")
	testutil.RequireValue(t, "the number of the first node's rows", strings.Count(list, nodes[0].Name+":"), fileCount)
	testutil.RequireValue(t, "the number of the second node's rows", strings.Count(list, nodes[1].Name+":"), 1)
	changes := f.runCommand("suffix", "read", nodes[1].Name+":"+name)
	testutil.RequireValue(t, "the number of changes", strings.Count(changes, "(storage key 726f77)"), entryCount)
}
