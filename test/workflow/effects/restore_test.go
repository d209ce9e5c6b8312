package effects_test

import (
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

func TestRecordsOfReleaseKeepKeysInRestoredTable(t *testing.T) {
	t.Parallel()
	released, url := harness.GetReleasedBinary(t), "file://"+t.TempDir()
	f := account.Start(t, harness.Options{Configure: func(spec *devcluster.Spec) { spec.Binary = released }})
	runCommand := func(arguments ...string) {
		_, err := f.RunCommand(t.Context(), append(arguments, "--timeout", account.Timeout.String())...)
		testutil.RequireNoError(t, err)
	}
	const undeliveredCents = 10
	f.IsSinkDown.Store(true)
	f.CallAccount("released", "", account.Command{Cents: undeliveredCents})
	amounts := append(storeCharges(f), undeliveredCents)
	f.IsSinkDown.Store(false)
	f.UpgradeServers()
	if _, err := f.RunCommand(t.Context(), "backup", "create", url); err == nil || !strings.Contains(err.Error(), "finalize-upgrade") {
		t.Fatalf("a backup at cluster version 1 returned %v, expected an error that names finalize-upgrade", err)
	}
	f.RunConfirmed("cluster", "finalize-upgrade")
	// The restart gives every node the new version.
	f.Restart(f.ListNodes()...)
	runCommand("backup", "create", url)
	original := runCharges(f, amounts)

	f.RunConfirmed("table", "drop", "default")
	runCommand("backup", "restore", url)
	runCommand("table", "resume-workflows", "default")
	requireSameKeys(t, original, runCharges(f, amounts))
}
