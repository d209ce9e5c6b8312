// Package export_test runs "keelson export" and "keelson import" against real clusters.
package export_test

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
)

var itemCount = flag.Int("items", 40_000, "item count of TestRoundTripIsExact")

func TestMain(m *testing.M) { harness.Main(m) }

type fixture struct {
	*harness.Cluster
	t    *testing.T
	path string
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{ManagerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 13}})
	return &fixture{Cluster: cluster, t: t, path: filepath.Join(t.TempDir(), "items.jsonl")}
}

func (f *fixture) makeCommand(arguments ...string) *exec.Cmd {
	return exec.CommandContext(f.t.Context(), harness.GetBinary(),
		append(arguments, "--endpoints", strings.Join(f.ListEndpoints(), ","), "--timeout", harness.RecoveryTimeout.String())...)
}

func (f *fixture) requireSuccess(arguments ...string) string {
	f.t.Helper()
	command := f.makeCommand(arguments...)
	var messages strings.Builder
	command.Stderr = &messages
	startTime := time.Now()
	output, err := command.Output()
	if err != nil {
		f.t.Fatalf("%v failed with %v: %s", arguments, err, &messages)
	}
	f.t.Logf("%s took %v and %d MiB", arguments[0], time.Since(startTime), command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10)
	return string(output)
}

func (f *fixture) requireFailure(expected string, arguments ...string) {
	f.t.Helper()
	output, err := f.makeCommand(arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) || len(output) > 1000 {
		f.t.Fatalf("%v ended with %v and %.1000q, expected a short failure with %q", arguments, err, output, expected)
	}
}

func (f *fixture) writeInput(content string) {
	testutil.RequireNoError(f.t, os.WriteFile(f.path, []byte(content), 0o600))
}

// generateInput writes lines in the form that an export has. A partition key has 1 to 39 items.
func (f *fixture) generateInput(lineCount int) {
	file, err := os.Create(f.path)
	testutil.RequireNoError(f.t, err)
	defer file.Close()
	writer := bufio.NewWriter(file)
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for index, keyIndex, remainingCount := 0, 0, 0; index < lineCount; index, remainingCount = index+1, remainingCount-1 {
		if remainingCount == 0 {
			keyIndex, remainingCount = index, 1+random.IntN(39)
		}
		value := make([]byte, 1+random.IntN(200))
		_, _ = source.Read(value)
		value[0] = 0xff
		fmt.Fprintf(writer, `{"partition_key":"shipment-%d","sort_key":"é\n%d","%s":"%s"}`+"\n", keyIndex, index,
			[]string{"value", "value_base64"}[index%2], base64.StdEncoding.EncodeToString(value))
	}
	testutil.RequireNoError(f.t, writer.Flush())
}

// digestLines does not depend on the order of the lines.
func digestLines(t *testing.T, path string) (digest struct{ count, sum uint64 }) {
	file, err := os.Open(path)
	testutil.RequireNoError(t, err)
	defer file.Close()
	scanner := bufio.NewScanner(file)
	for scanner.Buffer(nil, 8<<20); scanner.Scan(); digest.count++ {
		digest.sum += xxh3.Hash(scanner.Bytes())
	}
	testutil.RequireNoError(t, scanner.Err())
	return digest
}

func (f *fixture) requireExportOfInput(table string) (exportPath string) {
	f.t.Helper()
	exportPath = f.path + ".exported"
	f.requireSuccess("export", exportPath, "--table", table)
	testutil.RequireEqual(f.t, digestLines(f.t, exportPath), digestLines(f.t, f.path))
	return exportPath
}

func TestRoundTripIsExact(t *testing.T) {
	f := startFixture(t)
	f.generateInput(*itemCount)
	f.requireSuccess("import", f.path)
	exportPath := f.requireExportOfInput("default")
	f.requireSuccess("table", "create", "copy", "--partitions", "64")
	f.requireSuccess("import", exportPath, "--table", "copy")
	f.requireExportOfInput("copy")
}

func TestLargestItemsSurviveRoundTrip(t *testing.T) {
	f := startFixture(t)
	var content strings.Builder
	for index := range 6 {
		fmt.Fprintf(&content, `{"partition_key":"%s","sort_key":"%d","value":"%s"}`+"\n", strings.Repeat("k", 1024), index, strings.Repeat(`\u0000`, 1<<20))
	}
	for index := range 2500 {
		fmt.Fprintf(&content, `{"partition_key":"wide","sort_key":"%d","value":""}`+"\n", index)
	}
	f.writeInput(content.String() + `{"partition_key":"k","sort_key":"","value":"v","expire_time":"2099-01-02T03:04:05.000006Z"}` + "\n")
	f.requireSuccess("import", f.path)
	f.requireExportOfInput("default")
}

func TestKilledImportResumesAndScanSurvivesFailovers(t *testing.T) {
	const lineCount = 20_000
	f := startFixture(t)
	f.generateInput(lineCount)
	content, err := os.ReadFile(f.path)
	testutil.RequireNoError(t, err)
	checkpointPath := f.path + ".checkpoint"
	command := f.makeCommand("import", "--checkpoint", checkpointPath)
	input, err := command.StdinPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	offset := 0
	testutil.WaitUntil(t, harness.RecoveryTimeout, "the checkpoint has lines", func() bool {
		writtenBytes, _ := input.Write(content[offset:min(offset+1000, len(content))])
		offset += writtenBytes
		var checkpoint struct {
			LineCount int `json:"line_count"`
		}
		encoded, _ := os.ReadFile(checkpointPath)
		return json.Unmarshal(encoded, &checkpoint) == nil && checkpoint.LineCount > 0
	})
	testutil.RequireNoError(t, command.Process.Kill())
	_ = command.Wait()

	// An import that began again would restore the first item.
	store := f.NewClient(client.WithDefaultTimeout(harness.RecoveryTimeout))
	testutil.RequireNoError(t, store.Delete(t.Context(), "shipment-0", "é\n0"))
	f.requireSuccess("import", f.path)
	if _, err := os.Stat(checkpointPath); !os.IsNotExist(err) {
		t.Errorf("the checkpoint file remains after the import: %v", err)
	}
	_, rest, _ := strings.Cut(string(content), "\n")
	f.writeInput(rest)
	f.requireExportOfInput("default")

	sortKeys := map[string]bool{}
	for item, err := range store.ScanTable(t.Context(), 0, 1) {
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, sortKeys[item.SortKey], false)
		if sortKeys[item.SortKey] = true; len(sortKeys)%6000 == 0 {
			node := f.ListNodes()[len(sortKeys)/6000-1]
			f.Kill(node)
			f.StartProcesses(node)
		}
	}
	testutil.RequireEqual(t, len(sortKeys), lineCount-1)
}

func makeLine(sortKey, value string) string {
	return fmt.Sprintf(`{"partition_key":"k","sort_key":%q,"value":%q}`+"\n", sortKey, value)
}

func TestInvalidLineIsNamedAndLosesNothing(t *testing.T) {
	f := startFixture(t)
	for _, invalid := range [][2]string{
		{`{"partition_key":"k","value":"v"`, "line 3: "},
		{`{"partition_key":"k","sortKey":"a","value":"v"}`, `"sortKey"`},
		{`{"partition_key":"k"}`, "line 3: exactly one of value and value_base64"},
		{`{"partition_key":"k","value":5}`, "line 3: "},
		{`{"partition_key":"k","value":"caf` + "\xe9" + `"}`, "invalid UTF-8"},
		{`{"partition_key":"k","value":"v","expire_time":"tomorrow"}`, "line 3: "},
		{`{"partition_key":"k","value":"v","expire_time":"0001-01-01T00:00:00Z"}`, "line 3: expire_time is"},
		{`{"partition_key":"k","value":"v","expire_time":"9999-12-31T23:00:00-02:00"}`, "line 3: expire_time is"},
		{`{"sort_key":"a","value":"v"}`, "line 3: partition_key is empty"},
		{makeLine("b", strings.Repeat("v", 1<<20+1)), "line 3: value is 1048577 bytes"},
		{strings.Repeat("x", 9<<20), "line 3 is longer than the limit"},
	} {
		f.writeInput(makeLine("a", "1") + "\n" + invalid[0] + "\n" + makeLine("c", "3"))
		f.requireFailure(invalid[1], "import", f.path)
		testutil.RequireEqual(t, f.requireSuccess("export"), makeLine("a", "1"))
	}
	f.requireSuccess("table", "create", "other", "--partitions", "1")
	f.requireFailure("another table", "import", f.path, "--table", "other")
	f.writeInput(makeLine("a", "changed"))
	f.requireFailure("differs from that of the interrupted import", "import", f.path)

	f.writeInput(makeLine("a", "1") + makeLine("b", "2") + makeLine("c", "3"))
	f.requireSuccess("import", f.path)
	f.requireExportOfInput("default")
	f.requireFailure("does not exist", "export", f.path, "--table", "absent")
	testutil.RequireEqual(t, digestLines(t, f.path).count, 3)
}

func TestSavedVariantsAndRepeatedKeys(t *testing.T) {
	f := startFixture(t)
	encodeUTF16 := func(text string) string {
		encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		return encoded
	}
	for name, convert := range map[string]func(string) string{
		"CRLF and BOM":     func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") + "\r\n" },
		"no final newline": strings.TrimSpace,
		"UTF-16":           encodeUTF16,
	} {
		var content strings.Builder
		for index := range 200 {
			fmt.Fprintf(&content, `{"partition_key":"%d","sort_key":"","value":"é %s %d"}`+"\n", index%2, name, index)
		}
		f.writeInput(convert(content.String()))
		f.requireSuccess("import", f.path)
		expected := slices.Collect(strings.Lines(content.String()))[198:]
		if actual := slices.Sorted(strings.Lines(f.requireSuccess("export"))); !slices.Equal(actual, expected) {
			t.Errorf("%s: the table holds %q, expected %q", name, actual, expected)
		}
	}
}

func TestImportNamesOtherFormatsAndCountsLinesWithoutItem(t *testing.T) {
	f := startFixture(t)
	for content, expected := range map[string]string{
		"shipment_id;status\r\n42;loaded\r\n": "looks like CSV, which import does not read; expected JSON Lines",
		"\x1f\x8b\x08\x00\x00\n\x00":          "compressed with gzip",
		"[\n" + makeLine("a", "1") + "]":      "JSON array",
	} {
		f.writeInput(content)
		f.requireFailure(expected, "import", f.path)
	}
	makeExpiringLine := func(sortKey, expireTime string) string {
		return fmt.Sprintf(`{"partition_key":"k","sort_key":%q,"value":"v","expire_time":%q}`+"\n", sortKey, expireTime)
	}
	f.writeInput(makeExpiringLine("a", "2020-01-01T00:00:00Z") + makeExpiringLine("b", "2020-01-01T00:00:00Z") +
		makeLine("a", "1") + makeExpiringLine("a", "2101-03-04 10:00:00+01:00"))
	testutil.RequireEqual(t, strings.TrimSpace(f.requireSuccess("import", f.path)),
		"Imported 4 lines; 2 overwritten by a later line with the same partition_key and sort_key; 1 already expired")
	testutil.RequireEqual(t, f.requireSuccess("export"), makeExpiringLine("a", "2101-03-04T09:00:00Z"))
}
