package architecture_test

import (
	"go/ast"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

var (
	partitionCountPattern = regexp.MustCompile(`^(u?int\d*\(|float64\()?[\w.()]*\.(Get)?PartitionCount[()]*$`)
	arithmeticOperators   = []token.Token{token.ADD, token.SUB, token.MUL, token.QUO, token.REM}
)

// listPartitionCountUses returns the expressions that iterate up to a field PartitionCount, size a slice by it or do
// arithmetic with it. It does not follow variables.
func listPartitionCountUses(file *ast.File) (uses []string) {
	ast.Inspect(file, func(node ast.Node) bool {
		var operands []ast.Expr
		switch typed := node.(type) {
		case *ast.RangeStmt:
			operands = []ast.Expr{typed.X}
		case *ast.BinaryExpr:
			if slices.Contains(arithmeticOperators, typed.Op) {
				operands = []ast.Expr{typed.X, typed.Y}
			}
		case *ast.CallExpr:
			if types.ExprString(typed.Fun) == "make" {
				operands = typed.Args
			}
		}
		for _, operand := range operands {
			if text := types.ExprString(operand); partitionCountPattern.MatchString(text) {
				uses = append(uses, text)
			}
		}
		return true
	})
	return uses
}

func TestOnlyLayoutComputesWithPartitionCount(t *testing.T) {
	for name, listed := range listPackages(t) {
		if !hasPathPrefix(name, "client", "workflow", "internal") || hasPathPrefix(name, "internal/testing", "internal/tools") {
			continue
		}
		for _, fileName := range listed.GoFiles {
			_, file := parseFile(t, filepath.Join(listed.Dir, fileName), nil)
			if uses := listPartitionCountUses(file); len(uses) > 0 {
				t.Errorf("%s/%s computes with %q; use the table's GetLayout", name, fileName, uses)
			}
		}
	}
}

func TestPartitionCountCheckDetectsEachUse(t *testing.T) {
	_, file := parseFile(t, "example.go", `package example
		func run() {
			for range t.PartitionCount {}
			_ = make([]bool, j.table.GetPartitionCount())
			_ = hash % uint64(t.PartitionCount)
			_ = t.PartitionCount == 0
		}`)
	if uses := listPartitionCountUses(file); len(uses) != 3 {
		t.Errorf("the uses are %q, expected 3", uses)
	}
}
