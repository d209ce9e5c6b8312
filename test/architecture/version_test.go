package architecture_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/version"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestPackagesHaveReleaseNumber(t *testing.T) {
	for path, pattern := range map[string]string{
		"CHANGELOG.md":                   `\A# Changelog\n\n## (\S+)`,
		"deploy/Dockerfile":              `keelson:v(\S+)`,
		"deploy/kubernetes/keelson.yaml": `image: keelson:v(\S+)`,
		"package-lock.json":              `"@dilworth-freight/keelson",\s+"version": "(.*)"`,
		"sdk/python/pyproject.toml":      `\nversion = "(.*)"`,
		"sdk/typescript/package.json":    `"version": "(.*)"`,
	} {
		content, err := os.ReadFile(filepath.Join("../..", path))
		testutil.RequireNoError(t, err)
		matches := regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1)
		if len(matches) == 0 {
			t.Errorf("%s names no release", path)
		}
		for _, match := range matches {
			if match[1] != version.Number {
				t.Errorf("%s names release %s, expected %s", path, match[1], version.Number)
			}
		}
	}
}
