package architecture_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

var (
	codeBlockPattern    = regexp.MustCompile("(?s)```.*?```")
	markdownLinkPattern = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	runbookLinkPattern  = regexp.MustCompile(`runbook: ([^"\s]+)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\w -]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func hasAnchor(page, anchor string) bool {
	for _, heading := range headingPattern.FindAllStringSubmatch(page, -1) {
		if strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

// checkLinks requires that the relative links of the file at path resolve from baseDirectory.
func checkLinks(t *testing.T, path, baseDirectory string, linkPattern *regexp.Regexp) {
	for _, link := range linkPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		name, anchor, _ := strings.Cut(link[1], "#")
		target := filepath.Join(baseDirectory, name)
		if name == "" {
			target = path
		}
		if _, err := os.Stat(target); err != nil {
			t.Errorf("%s links to %s: %v", path, link[1], err)
		} else if anchor != "" && !hasAnchor(readProse(t, target), anchor) {
			t.Errorf("%s links to %s, but %s has no such heading", path, link[1], target)
		}
	}
}

func TestManualLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "sdk/typescript/*.md"} {
		paths, _ := filepath.Glob(filepath.Join("../..", pattern))
		if len(paths) == 0 {
			t.Errorf("no page matches %s", pattern)
		}
		for _, path := range paths {
			checkLinks(t, path, filepath.Dir(path), markdownLinkPattern)
		}
	}
	checkLinks(t, "../../deploy/prometheus/alerts.yml", "../..", runbookLinkPattern)
}

func TestEachKindOfProblemHasRunbook(t *testing.T) {
	for _, kind := range problem.ListKinds() {
		runbook := kind.MakeProblem("").Runbook
		if name, anchor, _ := strings.Cut(runbook, "#"); !hasAnchor(readProse(t, filepath.Join("../..", name)), anchor) {
			t.Errorf("the runbook %s of %q does not exist", runbook, kind)
		}
	}
}
