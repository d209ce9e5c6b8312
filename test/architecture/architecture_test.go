// Package architecture_test enforces the import rules and the layout of the source tree.
package architecture_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
)

const (
	modulePath       = "github.com/dilworth-freight/keelson"
	maxFileLineCount = 800
)

// purePackages hold protocol logic. The servers and the simulator both drive them, and a seed must replay exactly.
var purePackages = []string{
	"backup/coordinator",
	"base/cpucache", "base/fairshare", "base/fifo", "base/id", "base/intrusive", "base/invariants", "base/keys",
	"base/layout", "base/limits", "base/quorum",
	"cluster/clustertime", "cluster/forks", "cluster/highwater", "cluster/liveness", "cluster/retry", "cluster/routing", "cluster/routing/relay",
	"cluster/problem", "cluster/traffic",
	"dataplane/feed", "dataplane/job", "dataplane/workflow/activation", "dataplane/workflow/dispatch", "dataplane/workflow/maintenance",
	"dataplane/workflow/outbox", "dataplane/workflow/record", "dataplane/workflow/schedule", "dataplane/workflow/stuck",
	"dataplane/workflow/workflowcore",
	"dataplane/kv", "dataplane/loading", "dataplane/partition", "dataplane/replica", "dataplane/shard",
	"dataplane/staging", "dataplane/transfer",
	"dataplane/entrylog",
	"manager/consensus", "manager/managercore", "manager/placement", "manager/state", "manager/view", "manager/nodes",
	"manager/weight",
	"manager/promotion", "manager/reconfigure", "manager/scheduler", "manager/split", "manager/recovery", "manager/admin", "manager/leader",
	"node/agent", "node/nodecore", "node/quarantinedstore", "storage/run",
}

// concurrentPackage is pure, but the server runs it on several goroutines, so it may use locks and atomics.
const concurrentPackage = "nodecore"

// storagePackages perform I/O. concurrentPackage may use their types, constants and errors, but not their functions.
var storagePackages = []string{"storage/datadir", "storage/medium", "storage/store", "storage/wal"}

// impureImports are forbidden in pure packages, with their subpackages.
var impureImports = []string{
	"net", "os", "sync", "syscall", "crypto/rand", "hash/maphash", "io/ioutil", "golang.org/x/sync",
	"golang.org/x/sys",
}

var clockFunctions = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}

// seededRandomNames are the members of math/rand that do not use the global source.
var seededRandomNames = []string{"Rand", "Source", "New", "NewSource", "PCG", "NewPCG", "ChaCha8", "NewChaCha8", "Zipf", "NewZipf"}

type goPackage struct {
	ImportPath, Dir, Doc               string
	GoFiles, TestGoFiles, XTestGoFiles []string
	Imports, Deps                      []string
}

var loadPackages = sync.OnceValues(func() (map[string]goPackage, error) {
	output, err := exec.Command("go", "list", "-buildvcs=false", "-json", modulePath+"/...").Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	packages := map[string]goPackage{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var decoded goPackage
		if err := decoder.Decode(&decoded); err != nil {
			return nil, err
		}
		if !strings.Contains(decoded.ImportPath, "/node_modules/") {
			packages[strings.TrimPrefix(decoded.ImportPath, modulePath+"/")] = decoded
		}
	}
	return packages, nil
})

func listPackages(t *testing.T) map[string]goPackage {
	t.Helper()
	packages, err := loadPackages()
	if err != nil {
		t.Fatal(err)
	}
	return packages
}

func getPackage(t *testing.T, name string) goPackage {
	t.Helper()
	found, ok := listPackages(t)[name]
	if !ok {
		t.Fatalf("package %s does not exist", name)
	}
	return found
}

// parseFile parses source, or the file at filePath if source is nil.
func parseFile(t *testing.T, filePath string, source any) (*token.FileSet, *ast.File) {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, filePath, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return files, file
}

func hasPathPrefix(importPath string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(importPath+"/", prefix+"/") })
}

// findImpurities returns each use of I/O, concurrency, the clock or the global random source in file.
func findImpurities(files *token.FileSet, file *ast.File) []string {
	var findings []string
	report := func(node ast.Node, text string) {
		findings = append(findings, fmt.Sprintf("%s: %s", files.Position(node.Pos()), text))
	}
	importPaths := map[string]string{}
	for _, spec := range file.Imports {
		importPath, _ := strconv.Unquote(spec.Path.Value)
		name, isInternal := strings.CutPrefix(importPath, modulePath+"/internal/")
		isExempt := file.Name.Name == concurrentPackage && (hasPathPrefix(importPath, "sync") || slices.Contains(storagePackages, name))
		if !isExempt && (hasPathPrefix(importPath, impureImports...) || isInternal && !slices.Contains(purePackages, name)) {
			report(spec, "imports "+importPath)
		}
		importPath = strings.TrimSuffix(importPath, "/v2")
		if spec.Name != nil {
			importPaths[spec.Name.Name] = importPath
		} else {
			importPaths[path.Base(importPath)] = importPath
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			report(node, "starts a goroutine")
		case *ast.CallExpr:
			if slices.Contains(storagePackages, strings.TrimPrefix(importPaths[getQualifier(node.Fun)], modulePath+"/internal/")) {
				report(node, "calls a storage function")
			}
		case *ast.ChanType:
			report(node, "uses a channel")
		case *ast.SelectorExpr:
			qualifier, ok := node.X.(*ast.Ident)
			if !ok {
				break
			}
			if importPaths[qualifier.Name] == "time" && slices.Contains(clockFunctions, node.Sel.Name) {
				report(node, "uses the clock")
			}
			if importPaths[qualifier.Name] == "math/rand" && !slices.Contains(seededRandomNames, node.Sel.Name) {
				report(node, "uses the global random source")
			}
		}
		return true
	})
	return findings
}

// getQualifier returns x for the expression x.y, and "" for any other.
func getQualifier(expression ast.Expr) string {
	if selector, ok := expression.(*ast.SelectorExpr); ok {
		if qualifier, ok := selector.X.(*ast.Ident); ok {
			return qualifier.Name
		}
	}
	return ""
}

func TestPurePackagesAreDeterministic(t *testing.T) {
	for _, name := range purePackages {
		pure := getPackage(t, "internal/"+name)
		for _, fileName := range pure.GoFiles {
			for _, finding := range findImpurities(parseFile(t, filepath.Join(pure.Dir, fileName), nil)) {
				t.Error(finding)
			}
		}
	}
}

func TestPurityCheckDetectsEachViolation(t *testing.T) {
	for source, expected := range map[string]string{
		`import "net/http"`: "imports net/http",
		`import "` + modulePath + `/internal/storage/wal"`: "/internal/storage/wal",
		`func f() { go f() }`:                              "starts a goroutine",
		`var c chan int`:                                   "uses a channel",
		`import clock "time"; var now = clock.Now()`:       "uses the clock",
		`import "math/rand/v2"; var n = rand.Int()`:        "uses the global random source",
	} {
		findings := findImpurities(parseFile(t, "example.go", "package example; "+source))
		if len(findings) != 1 || !strings.Contains(findings[0], expected) {
			t.Errorf("findings for %q are %q, expected one with %q", source, findings, expected)
		}
	}
}

func TestPurityCheckDetectsStorageCallInNodeCore(t *testing.T) {
	source := `package nodecore; import "` + modulePath + `/internal/storage/wal"; var _ = wal.ErrCorrupt; var _, _ = wal.Open()`
	if findings := findImpurities(parseFile(t, "example.go", source)); len(findings) != 1 || !strings.Contains(findings[0], "calls a storage function") {
		t.Errorf("findings are %q, expected one for the call of wal.Open", findings)
	}
}

func TestPublicPackagesLinkNoServerDependency(t *testing.T) {
	for _, name := range []string{"client", "workflow", "workflow/workflowtest"} {
		for _, dependency := range getPackage(t, name).Deps {
			if hasPathPrefix(dependency, "go.etcd.io/raft", "github.com/prometheus") {
				t.Errorf("package %s depends on %s", name, dependency)
			}
		}
	}
}

func TestOnlyMigrationToolNeedsPebble(t *testing.T) {
	content, err := os.ReadFile("../../go.mod")
	if err != nil || strings.Contains(string(content), "cockroachdb/pebble") {
		t.Fatalf("go.mod requires Pebble or is unreadable (%v), expected Pebble only in tools/migrate/go.mod", err)
	}
}

func TestExampleImportsOnlyPublicPackages(t *testing.T) {
	for _, importPath := range getPackage(t, "examples/freight").Imports {
		if hasPathPrefix(importPath, modulePath+"/internal") {
			t.Errorf("examples/freight imports %s", importPath)
		}
	}
}

func TestPackagesAreDocumented(t *testing.T) {
	for name, listed := range listPackages(t) {
		if len(listed.GoFiles) > 0 && listed.Doc == "" && !hasPathPrefix(name, "proto/keelson") {
			t.Errorf("package %s has no package comment", name)
		}
	}
}

func TestSourceFilesAreBounded(t *testing.T) {
	for _, listed := range listPackages(t) {
		for _, fileName := range slices.Concat(listed.GoFiles, listed.TestGoFiles, listed.XTestGoFiles) {
			filePath := filepath.Join(listed.Dir, fileName)
			files, file := parseFile(t, filePath, nil)
			if lineCount := files.File(file.Pos()).LineCount(); lineCount > maxFileLineCount && !ast.IsGenerated(file) {
				t.Errorf("%s has %d lines, the limit is %d", filePath, lineCount, maxFileLineCount)
			}
		}
	}
}
