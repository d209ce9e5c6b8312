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

// release is a commit whose executable the tests build from the repository's history.
type release struct {
	commit string
	// binaryVariable passes the path of the executable into the harness's sandbox.
	binaryVariable string
}

var (
	// previousRelease is release 0.4.0.
	previousRelease = release{"88f09be3dd2e11794aa86af17c5697f64a8716af", "UPGRADE_PREVIOUS_BINARY"}
	releases        = []release{previousRelease}
)

// MainWithRelease is Main for tests that also run earlier releases.
func MainWithRelease(m *testing.M) {
	sandbox.RunSubcommand()
	for _, r := range releases {
		// The build precedes the sandbox, which cannot download modules.
		if sandbox.IsInside() || exec.Command("git", "cat-file", "-e", r.commit).Run() != nil {
			continue
		}
		if err := r.buildBinary(context.Background()); err != nil {
			fmt.Fprintf(os.Stderr, "build the release at commit %s: %v\n", r.commit, err)
			os.Exit(1)
		}
	}
	Main(m)
}

// buildBinary builds in the user's cache directory, where later runs find the result.
func (r release) buildBinary(ctx context.Context) error {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return err
	}
	path := filepath.Join(cacheDirectory, "keelson-"+r.commit)
	const script = `set -eo pipefail
[ -x "$2" ] && exit
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$directory"
go -C "$directory" build -trimpath -buildvcs=false -o "$2.$$" ./cmd/keelson
mv "$2.$$" "$2"`
	if output, err := exec.CommandContext(ctx, "bash", "-c", script, "bash", r.commit, path).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return os.Setenv(r.binaryVariable, path)
}

func (r release) getBinary(t testing.TB) string {
	path := os.Getenv(r.binaryVariable)
	if path == "" {
		RequireFeature(t, "the Git history", fmt.Errorf("commit %s is missing", r.commit))
	}
	return path
}

// GetReleasedBinary returns the executable of release 0.4.0, which has format 4. It requires MainWithRelease.
func GetReleasedBinary(t testing.TB) string { return previousRelease.getBinary(t) }

// findBinaryIndex returns the index of the keelson executable in Argv.
func (p *Process) findBinaryIndex() int {
	return slices.IndexFunc(p.Argv, func(word string) bool {
		return word == GetBinary() || slices.ContainsFunc(releases, func(r release) bool { return word == os.Getenv(r.binaryVariable) })
	})
}

// InstallBinary selects GetBinary or the executable of a release for the next start.
func (p *Process) InstallBinary(binary string) { p.Argv[p.findBinaryIndex()] = binary }
