package effects_test

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/client"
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

func TestBusinessKeyAppliesWithinOneTableOfVersion3(t *testing.T) {
	t.Parallel()
	f := account.Start(t, harness.Options{})
	// Like a table from before cluster version 4 or the restore of one, a table with this origin has no business_key_scope.
	settings := &keelsonv1.TableSettings{Origin: &keelsonv1.TableOrigin{OriginalTableId: 1}}
	_, err := f.Client.GetAdmin().CreateTable(t.Context(), &keelsonv1.CreateTableRequest{Name: "europe", PartitionCount: 1, Settings: settings})
	testutil.RequireNoError(t, err)
	expected := chargeInvoice(t, f, f.Client.SelectTable("europe"), 1)
	var violation error
	if chargeInvoice(t, f, f.Client, 3) == expected {
		violation = fmt.Errorf("two tables have the key %s", expected)
	}
	knownbug.ExpectFailure(t, violation)
}
