package harness

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

const (
	// releasedCommit is release 0.1.0, which has cluster version 1.
	releasedCommit = "e5c68b16dab7cc50ef51c515b9bab09d9ed6c94f"
	// releasedBinaryVariable passes the path of its executable into the harness's sandbox.
	releasedBinaryVariable = "UPGRADE_RELEASED_BINARY"
)

// MainWithRelease is Main for tests that also run release 0.1.0, which it builds from the repository's history.
func MainWithRelease(m *testing.M) {
	sandbox.RunSubcommand()
	// The build precedes the sandbox, which cannot download modules.
	if !sandbox.IsInside() && exec.Command("git", "cat-file", "-e", releasedCommit).Run() == nil {
		if err := buildReleasedBinary(context.Background()); err != nil {
			fmt.Fprintln(os.Stderr, "build release 0.1.0:", err)
			os.Exit(1)
		}
	}
	Main(m)
}

// buildReleasedBinary builds in the user's cache directory, where later runs find the result.
func buildReleasedBinary(ctx context.Context) error {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return err
	}
	path := filepath.Join(cacheDirectory, "keelson-"+releasedCommit)
	const script = `set -eo pipefail
[ -x "$2" ] && exit
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$directory"
go -C "$directory" build -trimpath -buildvcs=false -o "$2.$$" ./cmd/keelson
mv "$2.$$" "$2"`
	if output, err := exec.CommandContext(ctx, "bash", "-c", script, "bash", releasedCommit, path).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return os.Setenv(releasedBinaryVariable, path)
}

// GetReleasedBinary returns the executable of release 0.1.0. It requires MainWithRelease.
func GetReleasedBinary(t testing.TB) string {
	path := os.Getenv(releasedBinaryVariable)
	if path == "" {
		t.Skipf("this source tree has no Git history with commit %s", releasedCommit)
	}
	return path
}

// findBinaryIndex returns the index of the keelson executable in Argv.
func (p *Process) findBinaryIndex() int {
	return slices.IndexFunc(p.Argv, func(word string) bool { return word == GetBinary() || word == os.Getenv(releasedBinaryVariable) })
}

// InstallBinary selects GetBinary or GetReleasedBinary as the executable of the next start.
func (p *Process) InstallBinary(binary string) { p.Argv[p.findBinaryIndex()] = binary }
