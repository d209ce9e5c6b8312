package effects_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/account"
)

func runCommand(t *testing.T, f *account.Fixture, arguments ...string) {
	t.Helper()
	_, err := f.RunCommand(t.Context(), append(arguments, "--timeout", account.Timeout.String())...)
	testutil.RequireNoError(t, err)
}

func createTable(t *testing.T, f *account.Fixture) {
	t.Helper()
	runCommand(t, f, "table", "create", "europe", "--partitions", "1")
}

// chargeInvoice returns the idempotency key of a charge with a fixed workflow ID and business key.
func chargeInvoice(t *testing.T, f *account.Fixture, table *client.Client, cents int64) string {
	t.Helper()
	_, err := table.Call(t.Context(), f.MakeMessage("account", account.Command{Cents: cents, BusinessKey: "invoice"}))
	testutil.RequireNoError(t, err)
	return f.WaitForKey(cents)
}

func TestBusinessKeyAppliesWithinOneTable(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	createTable(t, f)
	expected := chargeInvoice(t, f, f.Client.SelectTable("europe"), 1)
	if chargeInvoice(t, f, f.Client, 2) == expected {
		t.Fatalf("two tables have the key %s", expected)
	}

	repository := "file://" + t.TempDir()
	runCommand(t, f, "backup", "create", repository, "--table", "europe")
	runCommand(t, f, "backup", "restore", repository, "--table", "restored")
	runCommand(t, f, "table", "resume-workflows", "restored")
	testutil.RequireValue(t, "the key after a restore", chargeInvoice(t, f, f.Client.SelectTable("restored"), 3), expected)

	f.RunConfirmed("table", "drop", "europe")
	createTable(t, f)
	testutil.RequireValue(t, "the key in a new table of that name", chargeInvoice(t, f, f.Client.SelectTable("europe"), 4), expected)
}

// The project assumes that tables without a scope share no workflow ID, sink and business key.
// createOldTable gives the table an origin. Like a table from before cluster version 4 or the restore of one, it then has no business_key_scope.
func createOldTable(t *testing.T, f *account.Fixture) *client.Client {
	settings := &keelsonv1.TableSettings{Origin: &keelsonv1.TableOrigin{OriginalTableId: math.MaxUint32}}
	_, err := f.Client.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: "europe", PartitionCount: 1, Settings: settings})
	testutil.RequireNoError(t, err)
	return f.Client.SelectTable("europe")
}

func TestBusinessKeyAppliesWithinOneOldTable(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	var violation error
	if key := chargeInvoice(t, f, f.Client, 1); chargeInvoice(t, f, createOldTable(t, f), 2) == key {
		violation = fmt.Errorf("two tables have the key %s", key)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestOldTablesShareBusinessKeysUntilOneGetsScope(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	hasWarning := func() bool {
		return slices.ContainsFunc(f.GetStatus().Problems, func(reported *keelsonv1.Problem) bool {
			return problem.Kind(reported.Kind) == problem.BusinessKeys
		})
	}
	repository := "file://" + t.TempDir()
	runCommand(t, f, "backup", "create", repository)
	runCommand(t, f, "backup", "restore", repository, "--table", "restored")
	testutil.RequireValue(t, "the warning for a table and its restore", hasWarning(), false)

	europe := createOldTable(t, f)
	sharedKey := chargeInvoice(t, f, f.Client, 1)
	testutil.RequireValue(t, "the key in the second old table", chargeInvoice(t, f, europe, 2), sharedKey)
	testutil.RequireValue(t, "the warning for two old tables", hasWarning(), true)

	for range 2 {
		runCommand(t, f, "table", "set", "europe", "--business-key-scope", "europe")
	}
	if chargeInvoice(t, f, europe, 3) == sharedKey {
		t.Fatalf("a table with a scope has the key %s of the default table", sharedKey)
	}
	testutil.RequireValue(t, "the key in the default table", chargeInvoice(t, f, f.Client, 4), sharedKey)
	testutil.RequireValue(t, "the warning after the change", hasWarning(), false)
	if _, err := f.RunCommand(t.Context(), "table", "set", "europe", "--business-key-scope", "other"); err == nil {
		t.Fatal("a second scope was accepted, expected an error")
	}
}
