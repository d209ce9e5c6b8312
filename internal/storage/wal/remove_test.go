package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestGradualRemovalShortensOnlyFileWithoutAnotherLink(t *testing.T) {
	const sizeBytes = 3*removalStepBytes + PageSize
	for hasLink, expectedPauseCount := range map[bool]int{false: 3, true: 0} {
		path, link := filepath.Join(t.TempDir(), "removed"), filepath.Join(t.TempDir(), "link")
		testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
		testutil.RequireNoError(t, os.Truncate(path, sizeBytes))
		if hasLink {
			testutil.RequireNoError(t, os.Link(path, link))
		}
		pauseCount := 0
		testutil.RequireNoError(t, DirectFS{}.RemoveGradually(path, func() { pauseCount++ }))
		testutil.RequireValue(t, "the number of pauses", pauseCount, expectedPauseCount)
		testutil.RequireValue(t, "the absence after the removal", os.IsNotExist(DirectFS{}.RemoveGradually(path, nil)), true)
		if hasLink {
			info, err := os.Stat(link)
			testutil.RequireNoError(t, err)
			testutil.RequireValue(t, "the size of the other link", info.Size(), sizeBytes)
		}
	}
}
