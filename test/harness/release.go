package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

const (
	// PreviousCommit is release 0.4.0, the only earlier one whose servers run beside current ones.
	PreviousCommit = "88f09be3dd2e11794aa86af17c5697f64a8716af"
	// previousBinaryVariable passes the path of its executable into the harness's sandbox.
	previousBinaryVariable = "UPGRADE_PREVIOUS_BINARY"
)

// MainWithRelease is Main for tests that also run the previous release.
func MainWithRelease(m *testing.M) {
	sandbox.RunSubcommand()
	flag.Parse()
	if !testing.Short() && !sandbox.IsInside() && exec.Command("git", "cat-file", "-e", PreviousCommit).Run() == nil {
		path, err := BuildRelease(context.Background(), PreviousCommit)
		if err := errors.Join(err, os.Setenv(previousBinaryVariable, path)); err != nil {
			fmt.Fprintln(os.Stderr, "harness:", err)
			os.Exit(1)
		}
	}
	Main(m)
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
func GetReleasedBinary(t testing.TB) string {
	path := os.Getenv(previousBinaryVariable)
	if path == "" {
		RequireFeature(t, "the Git history", fmt.Errorf("commit %s is missing", PreviousCommit))
	}
	return path
}

// findBinaryIndex returns the index of the keelson executable in Argv.
func (p *Process) findBinaryIndex() int {
	return slices.IndexFunc(p.Argv, func(word string) bool {
		return word == GetBinary() || word == os.Getenv(previousBinaryVariable)
	})
}

// InstallBinary selects GetBinary or the executable of a release for the next start.
func (p *Process) InstallBinary(binary string) { p.Argv[p.findBinaryIndex()] = binary }
