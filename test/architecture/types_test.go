package architecture_test

import (
	"go/ast"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// maxMethodCount keeps a type to one job. A limit on files alone only spreads a large type over more of them.
const maxMethodCount = 60

// countMethods adds the methods that file declares to counts, by the name of their receiver's type.
func countMethods(counts map[string]int, file *ast.File) {
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
			name, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"), "[")
			counts[name]++
		}
	}
}

func TestTypesAreBounded(t *testing.T) {
	for name, listed := range listPackages(t) {
		counts := map[string]int{}
		for _, fileName := range listed.GoFiles {
			if _, file := parseFile(t, filepath.Join(listed.Dir, fileName), nil); !ast.IsGenerated(file) {
				countMethods(counts, file)
			}
		}
		for typeName, count := range counts {
			if count > maxMethodCount {
				t.Errorf("%s.%s has %d methods, expected at most %d", name, typeName, count, maxMethodCount)
			}
		}
	}
}

func TestMethodCountCoversEachFormOfReceiver(t *testing.T) {
	_, file := parseFile(t, "example.go", "package example; func (T[K]) a() {}; func (t *T[K]) b() {}; func (u U) a() {}; func c() {}")
	counts := map[string]int{}
	if countMethods(counts, file); len(counts) != 2 || counts["T"] != 2 || counts["U"] != 1 {
		t.Errorf("the counts are %v, expected 2 for T and 1 for U", counts)
	}
}
