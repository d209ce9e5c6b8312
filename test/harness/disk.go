package harness

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
)

// CutPower kills all of processes at once and reverts their unsynced writes. It returns the number of reverted pages.
// It requires Options.DiskFaults.
func (c *Cluster) CutPower(loss faultfs.Loss, processes ...*Process) int {
	c.t.Helper()
	if !c.options.DiskFaults {
		c.t.Fatal("a power loss requires Options.DiskFaults")
	}
	c.Reboot(processes...)
	pageCount := 0
	for _, process := range processes {
		if process.Disk != nil {
			count, err := process.Disk.LoseUnsyncedWrites(loss, c.Random)
			c.requireNoError(err)
			pageCount += count
		}
	}
	c.Logf("cut the power of %v: %d unsynced pages reverted", processes, pageCount)
	return pageCount
}

// prepareDataAccess requires that process is not running, and makes its backing directory safe to change.
func (c *Cluster) prepareDataAccess(process *Process) {
	c.t.Helper()
	if process.IsRunning() {
		c.t.Fatalf("%s must not be running while the test accesses its data directory", process)
	}
	if process.Disk != nil {
		c.requireNoError(process.Disk.SyncAll())
	}
}

// WipeData empties the data directory of a process that is not running.
func (c *Cluster) WipeData(process *Process) {
	c.t.Helper()
	c.Logf("wipe the data of %v", process)
	c.prepareDataAccess(process)
	entries, err := os.ReadDir(process.BackingDirectory)
	c.requireNoError(err)
	for _, entry := range entries {
		c.requireNoError(os.RemoveAll(filepath.Join(process.BackingDirectory, entry.Name())))
	}
}

// SnapshotData copies the data directory of a process that is not running, and returns the path of the copy.
func (c *Cluster) SnapshotData(process *Process) string {
	c.t.Helper()
	c.prepareDataAccess(process)
	snapshot, err := os.MkdirTemp(c.Directory, process.name+".snapshot-")
	c.requireNoError(err)
	c.requireNoError(os.CopyFS(snapshot, os.DirFS(process.BackingDirectory)))
	return snapshot
}

// RollBackData replaces the data directory of a process that is not running with a result of SnapshotData. The
// files are copies, so the next process is suspected.
func (c *Cluster) RollBackData(process *Process, snapshot string) {
	c.t.Helper()
	c.WipeData(process)
	c.Logf("restore an old snapshot of %v", process)
	c.requireNoError(os.CopyFS(process.BackingDirectory, os.DirFS(snapshot)))
}

// OverwriteData is RollBackData that writes into the existing files, which keep their identity. Only the memory mark shows it.
func (c *Cluster) OverwriteData(process *Process, snapshot string) {
	c.t.Helper()
	c.Logf("overwrite the data of %v with an old snapshot", process)
	c.prepareDataAccess(process)
	c.requireNoError(filepath.WalkDir(process.BackingDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if _, err := os.Lstat(filepath.Join(snapshot, strings.TrimPrefix(path, process.BackingDirectory))); err == nil {
			return nil
		}
		if err := os.RemoveAll(path); err != nil || !entry.IsDir() {
			return err
		}
		return fs.SkipDir
	}))
	if output, err := exec.CommandContext(c.t.Context(), "cp", "-R", snapshot+"/.", process.BackingDirectory).CombinedOutput(); err != nil {
		c.t.Fatalf("copy %s: %v: %s", snapshot, err, output)
	}
}

// RollBackBlocks has the effect of a restored volume snapshot and a reboot, which leave no local evidence.
func (c *Cluster) RollBackBlocks(process *Process, snapshot string) {
	c.t.Helper()
	c.OverwriteData(process, snapshot)
	c.Reboot(process)
}

// ListDataFiles returns the sorted paths of the files below the backing directory whose base name matches pattern.
func (p *Process) ListDataFiles(pattern string) []string {
	var paths []string
	// The callback skips files that vanish and returns no error.
	_ = filepath.WalkDir(p.BackingDirectory, func(path string, entry fs.DirEntry, err error) error {
		if isMatch, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && isMatch && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// ListStoreFiles is ListDataFiles without quarantined files.
func (p *Process) ListStoreFiles(pattern string) []string {
	return slices.DeleteFunc(p.ListDataFiles(pattern), func(path string) bool { return strings.Contains(path, ".quarantine/") })
}

// ListRowFiles returns the paths of the files that hold the rows, without those that damage has set aside.
func (p *Process) ListRowFiles() []string {
	return p.ListStoreFiles("*.run")
}

// FlipBit inverts one bit of the byte at offset in the file at path. The file's process may be running.
func (c *Cluster) FlipBit(path string, offset int64) {
	c.t.Helper()
	c.Logf("flip a bit at offset %d of %s", offset, path)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	c.requireNoError(err)
	content := make([]byte, 1)
	if _, err = file.ReadAt(content, offset); err == nil {
		content[0] ^= 1 << c.Random.IntN(8)
		_, err = file.WriteAt(content, offset)
	}
	c.requireNoError(errors.Join(err, file.Close()))
}

// RequireFileIdentity skips the test unless the cluster's file system keeps birth times, by which a server recognizes a copy.
func (c *Cluster) RequireFileIdentity() {
	c.t.Helper()
	identity, err := wal.DirectFS{}.IdentifyFile(c.Directory)
	if err == nil && identity.BirthTime == 0 {
		err = errors.New("statx reports no birth time")
	}
	RequireFeature(c.t, "a file system with birth times", err)
}
