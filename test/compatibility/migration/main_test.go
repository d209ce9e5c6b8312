// Package migration_test checks that this release opens the data directories and the backups of every earlier one, after
// keelson-migrate where their format needs it.
//
// Each testdata/NAME.zip is a cluster that was killed under load. generate_test.go tells how they are made.
package migration_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

const (
	timeout = 2 * harness.RecoveryTimeout
	// toolVariable passes the path of keelson-migrate into the harness's sandbox.
	toolVariable = "MIGRATION_TOOL_BINARY"

	commit010 = "e5c68b16dab7cc50ef51c515b9bab09d9ed6c94f"
	commit020 = "2f99de75925d008e173fc01a5dd0b8d6e388b3ae"
	commit030 = "2d6563ac0218f17ca15a077b37a5346eb405d182"

	// The entries of an archive, beside a directory for each server.
	recordName, backupName = "record.json", "backup"
	boundsName             = "synced-bounds"
	// quarantinedNodeName is the node whose earlier store is quarantined.
	quarantinedNodeName = "node-2"
)

// fixture describes one archive.
type fixture struct {
	name string
	// commit has created the cluster and its data. backupCommit has then opened a copy of it, and taken the backup.
	commit, backupCommit string
	// isConverting means that release 0.4.0 has finalized the upgrade, and was killed during its online conversion.
	isConverting   bool
	needsMigration bool
	// basePort is fixed, because a manager member's address is part of its identity.
	basePort int
}

// The releases before 0.3.0 have no backups.
var (
	format1Fixture    = fixture{"format-1", commit010, commit030, false, true, 10100}
	format2Fixture    = fixture{"format-2", commit020, commit030, false, true, 10200}
	convertingFixture = fixture{"converting", commit010, harness.PreviousCommit, true, true, 10500}
	fixtures          = []fixture{
		format1Fixture, format2Fixture, convertingFixture,
		{"format-3", commit030, commit030, false, true, 10300},
		{"format-4", harness.PreviousCommit, harness.PreviousCommit, false, false, 10400},
		{"format-5", harness.Version5Commit, harness.Version5Commit, false, false, 10600},
	}
)

// record is what the clients and the sink of a fixture have seen.
type record struct {
	// KillTime is the time at which the servers were killed.
	KillTime time.Time
	// LoadCount is the number of the acknowledged writes of the load.
	LoadCount int
	HasExpiry bool
	// CounterVersion is in the response to the increment that has a request ID.
	CounterVersion uint64
	Shipments      map[string]shipmentRecord
}

type shipmentRecord struct {
	// EffectKey is the idempotency key under which the sink has seen the charge, and has failed.
	EffectKey    string
	ChargeOutput string
	LateDueTime  time.Time
}

var generates = flag.Bool("generate", false, "let TestGenerateFixtures write the archives that are missing")

func TestMain(m *testing.M) {
	sandbox.RunSubcommand()
	flag.Parse()
	if !sandbox.IsInside() {
		if err := buildBinaries(); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
	harness.Main(m)
}

// buildBinaries precedes the sandbox, which cannot download modules.
func buildBinaries() error {
	for _, f := range fixtures {
		if *generates {
			if _, err := harness.BuildRelease(context.Background(), f.commit); err != nil {
				return err
			}
		}
	}
	// "go tool -n" keeps the executable in the build cache.
	command := exec.Command("go", "-C", "../../../tools/migrate", "tool", "-n", "migrate")
	command.Stderr = os.Stderr
	path, err := command.Output()
	if err != nil {
		return fmt.Errorf("build keelson-migrate: %w", err)
	}
	return os.Setenv(toolVariable, string(path[:len(path)-1]))
}

// runTool returns the standard output and error of keelson-migrate.
func runTool(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), os.Getenv(toolVariable), arguments...).CombinedOutput()
	return string(output), err
}

func migrateDirectories(t *testing.T, paths ...string) string {
	t.Helper()
	output, err := runTool(t, paths...)
	if err != nil {
		t.Fatalf("keelson-migrate failed with %v, expected success: %s", err, output)
	}
	return output
}

func (f fixture) getArchivePath() string { return filepath.Join("testdata", f.name+".zip") }

func (f fixture) getShape() devcluster.Shape {
	return devcluster.Shape{ManagerCount: 3, NodeCount: 3, WorkerCount: 1, PartitionCount: 4, BasePort: f.basePort}
}

// extractDirectory copies a directory of the archive to path, and returns the archive's record.
func (f fixture) extractDirectory(t *testing.T, name, path string) (recorded record) {
	t.Helper()
	archive, err := zip.OpenReader(f.getArchivePath())
	testutil.RequireNoError(t, err)
	defer archive.Close()
	directory, subErr := fs.Sub(archive, name)
	content, readErr := fs.ReadFile(archive, recordName)
	testutil.RequireNoError(t, errors.Join(subErr, readErr, os.CopyFS(path, directory), json.Unmarshal(content, &recorded)))
	testutil.RequireNoError(t, filepath.WalkDir(path, func(filePath string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == boundsName {
			restoreFileIdentity(t, filePath)
		}
		return err
	}))
	return recorded
}

// restoreFileIdentity makes extracted bounds that record their identity count as the original, whose other bytes they keep.
// As copies, all voters would wait for the one whose store is quarantined.
func restoreFileIdentity(t *testing.T, path string) {
	const sectorSize, recordStart, recordEnd = 512, 64, 128
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	if len(content) < wal.PageSize || slices.Max(content[recordStart:recordEnd]) == 0 {
		return
	}
	directory := path + ".new"
	log, err := wal.Open(directory, wal.Options{}, nil)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(log.MarkAsOriginal(), log.Close(), os.Rename(filepath.Join(directory, boundsName), path), os.Remove(directory)))
	replacement, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	for sector := range slices.Chunk(content[:wal.PageSize], sectorSize) {
		copy(sector[recordStart:], replacement[recordStart:recordEnd])
	}
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}
