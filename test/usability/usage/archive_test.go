package usage_test

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

var (
	fencedCodePattern   = regexp.MustCompile("(?s)```.*?```")
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#\s"]+)[)#]`)
)

// checkArchiveFiles requires that the unpacked archive has keelson-migrate, every public .proto file, and the target of each link.
func checkArchiveFiles(t *testing.T, directory string) {
	t.Helper()
	sources, err := fs.Glob(os.DirFS(repositoryRoot), "proto/keelson/v1/*.proto")
	testutil.RequireNoError(t, err)
	for _, name := range sources {
		testutil.RequireEqual(t, readFile(t, directory, name), readFile(t, repositoryRoot, name))
	}
	output, err := exec.CommandContext(t.Context(), filepath.Join(directory, "keelson-migrate"), "--help").Output()
	if err != nil || !bytes.Contains(output, []byte("keelson-migrate DIRECTORY")) {
		t.Errorf("keelson-migrate --help printed %q with error %v, expected its usage", output, err)
	}
	readme := readFile(t, directory, "README.md")
	requireContains(t, readme, "./keelson dev")
	requireContains(t, readme, "## Documentation")
	if strings.Contains(readme, "./cmd/keelson") {
		t.Error("the archive's README needs the source tree")
	}
	linkCount := 0
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(name) != ".md" {
			return err
		}
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(fencedCodePattern.ReplaceAllString(readFile(t, directory, name), ""), -1) {
			linkCount++
			if _, err := os.Stat(filepath.Join(directory, filepath.Dir(name), link[1])); err != nil {
				t.Errorf("%s links to %s: %v", name, link[1], err)
			}
		}
		return nil
	}))
	if len(sources) == 0 || linkCount == 0 {
		t.Errorf("found %d .proto files and %d links", len(sources), linkCount)
	}
}
