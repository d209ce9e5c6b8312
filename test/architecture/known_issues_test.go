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

// listCallers returns the functions among declarations that contain a call for which isMatch is true.
func listCallers(declarations []ast.Decl, isMatch func(callee *ast.SelectorExpr) bool) (names []string) {
	for _, declaration := range declarations {
		function, isFunction := declaration.(*ast.FuncDecl)
		for node := range ast.Preorder(declaration) {
			if callee, isSelector := node.(*ast.SelectorExpr); isFunction && isSelector && isMatch(callee) {
				names = append(names, function.Name.Name)
			}
		}
	}
	return names
}

// listExpectedFailures returns the tests among declarations that use the package knownbug, directly or through one method.
func listExpectedFailures(declarations []ast.Decl) []string {
	direct := listCallers(declarations, func(callee *ast.SelectorExpr) bool { return getQualifier(callee) == "knownbug" })
	indirect := listCallers(declarations, func(callee *ast.SelectorExpr) bool { return slices.Contains(direct, callee.Sel.Name) })
	return slices.DeleteFunc(slices.Concat(direct, indirect), func(name string) bool { return !strings.HasPrefix(name, "Test") })
}

func TestKnownIssuesMatchExpectedFailures(t *testing.T) {
	page, err := os.ReadFile("../../README.md")
	testutil.RequireNoError(t, err)
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1)
	var marked []string
	for _, current := range listPackages(t) {
		var declarations []ast.Decl
		for _, fileName := range slices.Concat(current.TestGoFiles, current.XTestGoFiles) {
			_, file := parseFile(t, filepath.Join(current.Dir, fileName), nil)
			declarations = append(declarations, file.Decls...)
		}
		marked = append(marked, listExpectedFailures(declarations)...)
	}
	for _, name := range slices.Concat(listed, marked) {
		if isListed, isMarked := slices.Contains(listed, name), slices.Contains(marked, name); isListed != isMarked {
			t.Errorf("%s: listed in README.md is %t, but marked as expected to fail is %t", name, isListed, isMarked)
		}
	}
}
