package architecture_test

import (
	"go/ast"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const documentationDirectory = "../../docs/internals"

func readSourceTour(t *testing.T) string {
	page, err := os.ReadFile(filepath.Join(documentationDirectory, "source-tour.md"))
	testutil.RequireNoError(t, err)
	return string(page)
}

func TestSourceTourNamesExistingFunctions(t *testing.T) {
	const minReferenceCount = 30
	references := regexp.MustCompile("\\[`([^`]+)`\\]\\(([^)]+\\.go)\\) `(\\w+)`").FindAllStringSubmatch(readSourceTour(t), -1)
	if len(references) < minReferenceCount {
		t.Fatalf("the page names %d functions, expected at least %d", len(references), minReferenceCount)
	}
	for _, reference := range references {
		label, target, name := reference[1], reference[2], reference[3]
		_, file := parseFile(t, filepath.Join(documentationDirectory, target), nil)
		isDeclared := slices.ContainsFunc(file.Decls, func(declaration ast.Decl) bool {
			function, isFunction := declaration.(*ast.FuncDecl)
			return isFunction && function.Name.Name == name
		})
		if !isDeclared || !strings.HasSuffix(target, "/"+label) {
			t.Errorf("the page names the function %s in %s, which links to %s; update docs/internals/source-tour.md", name, label, target)
		}
	}
}

// A row of the tour has directories in its first cell. For a directory under internal, the second names its packages.
func TestSourceTourMatchesTree(t *testing.T) {
	_, tour, _ := strings.Cut(readSourceTour(t), "## Packages")
	tour, _, _ = strings.Cut(tour, "\n## ")
	codeSpan := regexp.MustCompile("`([a-z/]+)`")
	listedPackages := map[string]bool{}
	for _, row := range regexp.MustCompile(`(?m)^\|(.*)\|(.*)\|$`).FindAllStringSubmatch(tour, -1) {
		for _, directory := range codeSpan.FindAllStringSubmatch(row[1], -1) {
			_, err := os.Stat(filepath.Join("../..", directory[1]))
			testutil.RequireNoError(t, err)
			for _, name := range codeSpan.FindAllStringSubmatch(row[2], -1) {
				if strings.HasPrefix(directory[1], "internal/") {
					listedPackages[directory[1]+"/"+name[1]] = true
				}
			}
		}
	}
	for name := range listPackages(t) {
		if strings.HasPrefix(name, "internal/") && strings.Count(name, "/") == 2 && !listedPackages[name] {
			t.Errorf("docs/internals/source-tour.md lacks the package %s", name)
		}
	}
	for name := range listedPackages {
		getPackage(t, name)
	}
}
