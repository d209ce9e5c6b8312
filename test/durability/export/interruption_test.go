package export_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestImportAndExportWaitForQuota(t *testing.T) {
	for _, verb := range []string{"import", "export"} {
		t.Run(verb, func(t *testing.T) {
			f := startFixture(t)
			var content strings.Builder
			for index := range 120 {
				fmt.Fprintf(&content, `{"partition_key":"%d","sort_key":"","value":"%s"}`+"\n", index, strings.Repeat("v", 50_000))
			}
			f.writeInput(content.String())
			f.requireSuccess("table", "create", "orders", "--partitions", "1")
			if verb == "export" {
				f.requireSuccess("import", f.path, "--table", "orders")
			}
			// The items take 11 s of this quota.
			f.requireSuccess("table", "set", "orders", "--node-bytes-per-second", "512KiB")
			command := f.makeCommand(verb, f.path, "--table", "orders")
			command.Args = append(command.Args, "--timeout", "3s")
			if output, err := command.CombinedOutput(); err != nil {
				t.Fatalf("%s failed with %v: %s", verb, err, output)
			}
			f.requireSuccess("table", "set", "orders", "--node-bytes-per-second", "0")
			f.requireExportOfInput("orders")
		})
	}
}

// replaceTable drops the table "default", and creates an empty one.
func (f *fixture) replaceTable() {
	f.requireSuccess("table", "drop", "default", "--yes")
	f.requireSuccess("table", "create", "default", "--partitions", "13")
}

func TestTransfersFailIfTableIsReplaced(t *testing.T) {
	t.Run("export", func(t *testing.T) {
		f := startFixture(t)
		f.generateInput(10_000)
		f.requireSuccess("import", f.path)
		command := f.makeCommand("export", "--parallelism", "1")
		output, err := command.StdoutPipe()
		testutil.RequireNoError(t, errors.Join(err, command.Start()))
		_, err = bufio.NewReader(output).ReadString('\n')
		f.replaceTable()
		_, copyErr := io.Copy(io.Discard, output)
		testutil.RequireNoError(t, errors.Join(err, copyErr))
		testutil.RequireValue(t, "the export has failed", command.Wait() != nil, true)
	})
	t.Run("import", func(t *testing.T) {
		f := startFixture(t)
		command := f.makeCommand("import")
		input, err := command.StdinPipe()
		testutil.RequireNoError(t, errors.Join(err, command.Start()))
		_, err = io.WriteString(input, `{"partition_key":"first","value":"v"}`+"\n"+makeLine("a", "1"))
		testutil.WaitUntil(t, harness.RecoveryTimeout, "line 1 is imported", func() bool { return f.requireSuccess("export") != "" })
		f.replaceTable()
		testutil.RequireNoError(t, errors.Join(err, input.Close()))
		testutil.RequireValue(t, "the import has failed", command.Wait() != nil, true)
	})
}

func TestPartialImportDoesNotReportThatNothingWasApplied(t *testing.T) {
	const exitOutcomeUnknown = 6
	f := startFixture(t)
	f.requireSuccess("table", "create", "orders", "--partitions", "6", "--replicas", "1")
	f.generateInput(2000)
	f.Kill(f.ListNodes()[0])
	command := f.makeCommand("import", f.path, "--table", "orders")
	command.Args = append(command.Args, "--timeout", "5s")
	output, _ := command.CombinedOutput()
	testutil.RequireValue(t, fmt.Sprintf("the exit code after %q", output), command.ProcessState.ExitCode(), exitOutcomeUnknown)
}
