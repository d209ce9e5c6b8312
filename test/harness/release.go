package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// The releases whose servers run beside current ones.
const (
	// PreviousCommit is release 0.4.0.
	PreviousCommit = "88f09be3dd2e11794aa86af17c5697f64a8716af"
	// Version5Commit is release 0.5.0.
	Version5Commit = "e52fa8eb4ac3246b8d0bd74fbe877bc1b8961ccb"
)

var commitsByVersion = map[uint32]string{4: PreviousCommit, 5: Version5Commit}

// formatBinaryVariable names the variable that passes the path of a release's executable into the harness's sandbox.
func formatBinaryVariable(clusterVersion uint32) string {
	return fmt.Sprint("UPGRADE_BINARY_", clusterVersion)
}

// MainWithRelease is Main for tests that also run earlier releases.
func MainWithRelease(m *testing.M) {
	sandbox.RunSubcommand()
	flag.Parse()
	for version, commit := range commitsByVersion {
		if !testing.Short() && !sandbox.IsInside() && exec.Command("git", "cat-file", "-e", commit).Run() == nil {
			path, err := BuildRelease(context.Background(), commit)
			if err := errors.Join(err, os.Setenv(formatBinaryVariable(version), path)); err != nil {
				fmt.Fprintln(os.Stderr, "harness:", err)
				os.Exit(1)
			}
		}
	}
	Main(m)
}

// RunForEachRelease runs test as a subtest for the cluster version of each release from which a rolling upgrade works.
func RunForEachRelease(t *testing.T, test func(t *testing.T, clusterVersion uint32)) {
	t.Parallel()
	for _, version := range slices.Sorted(maps.Keys(commitsByVersion)) {
		t.Run(fmt.Sprint("version-", version), func(t *testing.T) { test(t, version) })
	}
}

// BuildRelease returns the executable of a commit, which it keeps in the user's cache directory. The first call must
// precede Main, because the sandbox cannot download modules.
func BuildRelease(ctx context.Context, commit string) (path string, err error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	path = filepath.Join(cacheDirectory, "keelson-"+commit)
	const script = `set -eo pipefail
[ -x "$2" ] && exit
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$directory"
go -C "$directory" build -trimpath -buildvcs=false -o "$2.$$" ./cmd/keelson
mv "$2.$$" "$2"`
	if output, err := exec.CommandContext(ctx, "bash", "-c", script, "bash", commit, path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build commit %s: %w: %s", commit, err, output)
	}
	return path, nil
}

// GetReleasedBinary returns the executable of PreviousCommit. It requires MainWithRelease.
func GetReleasedBinary(t testing.TB) string { return GetBinaryOfVersion(t, 4) }

// GetBinaryOfVersion returns the executable of the release with a cluster version. It requires MainWithRelease.
func GetBinaryOfVersion(t testing.TB, clusterVersion uint32) string {
	path := os.Getenv(formatBinaryVariable(clusterVersion))
	if path == "" {
		RequireFeature(t, "the Git history", fmt.Errorf("commit %s is missing", commitsByVersion[clusterVersion]))
	}
	return path
}

// findBinaryIndex returns the index of the keelson executable in Argv.
func (p *Process) findBinaryIndex() int {
	binaries := []string{GetBinary()}
	for version := range commitsByVersion {
		binaries = append(binaries, os.Getenv(formatBinaryVariable(version)))
	}
	return slices.IndexFunc(p.Argv, func(word string) bool { return slices.Contains(binaries, word) })
}

// InstallBinary selects GetBinary or the executable of a release for the next start.
func (p *Process) InstallBinary(binary string) { p.Argv[p.findBinaryIndex()] = binary }
