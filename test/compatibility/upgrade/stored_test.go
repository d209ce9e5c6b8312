package upgrade_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const (
	storedTableName = "stored"
	shortTTL        = time.Second
)

func (f *fixture) makeCommand(binary string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), binary, arguments...)
	command.Env = append(command.Environ(), "KEELSON_ENDPOINTS="+strings.Join(f.ListEndpoints(), ","), "KEELSON_TIMEOUT="+timeout.String())
	return command
}

// runCommand runs the command line of either release once, and returns its standard output.
func (f *fixture) runCommand(binary string, arguments ...string) []byte {
	f.t.Helper()
	command := f.makeCommand(binary, arguments...)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		f.t.Fatalf("%s %q: %v: %s", binary, arguments, err, errorOutput.Bytes())
	}
	return output
}

// startReleasedLoad runs the Go client and the Go worker of the previous release, with its checker. The result ends the
// load, and requires a history without a violation.
func (f *fixture) startReleasedLoad() (check func()) {
	const table = "released"
	f.runCommand(f.oldBinary, "table", "create", table, "--partitions", "2")
	command := f.makeCommand(f.oldBinary, "verify", "--table", table, "--workflows", "4", "--keys", "4", "--rate", "100",
		"--duration", "1h", "--timeout", "3s", "--pictures", f.Directory+"/pictures")
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	testutil.RequireNoError(f.t, command.Start())
	return func() {
		f.t.Helper()
		testutil.RequireNoError(f.t, command.Process.Signal(os.Interrupt))
		if err := command.Wait(); err != nil {
			f.t.Fatalf("the load of the previous release ended with %v, expected success: %s", err, output.Bytes())
		}
	}
}

// storedData collects times to live, request IDs and backups from every mixture of releases that a cluster passes.
type storedData struct {
	*fixture
	url    string
	stages []storedStage
}

type storedStage struct {
	backupID string
	// expireTime is that of the item with a long time to live. shortEnd follows the expiry of the other item.
	expireTime, shortEnd time.Time
}

func (f *fixture) createStoredData() *storedData {
	f.runCommand(f.oldBinary, "table", "create", storedTableName, "--partitions", "2")
	d := &storedData{fixture: f, url: "file://" + f.t.TempDir()}
	f.runCommand(f.oldBinary, "backup", "schedule", "file://"+f.t.TempDir(), "--table", storedTableName, "--every", "1h")
	d.addStage()
	return d
}

// addStage alternates between the command lines of both releases. It restores the backup of the previous stage.
func (d *storedData) addStage() {
	d.t.Helper()
	index := len(d.stages)
	binary := []string{d.oldBinary, d.newBinary}[index%2]
	runOnTable := func(arguments ...string) []byte {
		return d.runCommand(binary, append(arguments, "--table", storedTableName)...)
	}
	runOnTable("put", "key", fmt.Sprint("long-", index), "value", "--ttl", "12h")
	runOnTable("put", "key", fmt.Sprint("short-", index), "value", "--ttl", shortTTL.String())
	runOnTable("incr", "key", "counter", "--request-id", fmt.Sprint("increment-", index))
	// The cluster's time may be behind this process's by the delay of a heartbeat.
	stage := storedStage{shortEnd: time.Now().Add(shortTTL + 2*time.Second), expireTime: d.getItem(storedTableName, fmt.Sprint("long-", index)).ExpireTime}
	var backup struct{ BackupID string }
	testutil.RequireNoError(d.t, json.Unmarshal(runOnTable("backup", "create", d.url, "--json"), &backup))
	stage.backupID = backup.BackupID
	d.stages = append(d.stages, stage)
	d.requireTable(storedTableName, len(d.stages))
	d.requireBackup(binary, max(index-1, 0))
}

func (d *storedData) getItem(table, sortKey string) client.Item {
	d.t.Helper()
	store := d.NewClient(client.WithDefaultTimeout(timeout))
	defer store.Close()
	item, err := store.SelectTable(table).Get(d.t.Context(), "key", sortKey)
	testutil.RequireNoError(d.t, err)
	return item
}

// requireTable checks a table that has the writes of the first stageCount stages.
func (d *storedData) requireTable(table string, stageCount int) {
	d.t.Helper()
	for index, stage := range d.stages[:stageCount] {
		testutil.RequireValue(d.t, "the expiry time", d.getItem(table, fmt.Sprint("long-", index)).ExpireTime, stage.expireTime)
		if time.Now().After(stage.shortEnd) {
			d.requireExpiry(table, fmt.Sprint("short-", index))
		}
	}
	for _, index := range []int{0, stageCount - 1} {
		output := d.runCommand(d.oldBinary, "incr", "key", "counter", "--request-id", fmt.Sprint("increment-", index), "--table", table)
		testutil.RequireValue(d.t, "the repeated increment", strings.TrimSpace(string(output)), fmt.Sprint(index+1))
	}
}

func (d *storedData) requireBackup(binary string, index int) {
	d.t.Helper()
	const table = "restored"
	d.runCommand(binary, "backup", "restore", d.url, "--backup", d.stages[index].backupID, "--table", table)
	d.requireTable(table, index+1)
	d.runCommand(binary, "table", "drop", table, "--yes")
}

// requireAll also requires the schedule that the previous release has stored.
func (d *storedData) requireAll() {
	d.t.Helper()
	for index := range d.stages {
		d.requireBackup(d.newBinary, index)
	}
	if status := d.runCommand(d.newBinary, "backup", "status", "--table", storedTableName, "--json"); !bytes.Contains(status, []byte(`"interval_seconds":3600,`)) {
		d.t.Fatalf("the backup status is %s, expected a schedule with an interval of 3600 s", status)
	}
}
