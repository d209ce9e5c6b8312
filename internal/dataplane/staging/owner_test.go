package staging

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// kindsOfPartitionKeys lists the kinds that are stored under a partition key, so that a clone divides them by their hash.
var kindsOfPartitionKeys = []keys.Kind{
	keys.KindItem, keys.KindRequest, record.KindState, record.KindControl, record.KindInbox, record.KindTimer, record.KindOutbox,
	record.KindEffect, record.KindReceipt, record.KindSender, record.KindDeadLetter, keys.KindHistory,
}

// makeKindPrefix returns the prefix of the own records that a constant of typeName stands for, or nil.
func makeKindPrefix(typeName string, value byte) []byte {
	switch {
	case typeName == "Kind" && !slices.Contains(kindsOfPartitionKeys, keys.Kind(value)):
		return matchKind(keys.Kind(value))
	case typeName == "PoolKind" && record.PoolKind(value) != record.PoolOfSubscription: // That pool stores no entry.
		return matchPool(record.PoolKind(value))
	case typeName == "JobKind":
		return matchJob(record.JobKind(value))
	default:
		return nil
	}
}

// listKindPrefixes adds the results of makeKindPrefix for the constants of file, by their names.
func listKindPrefixes(file *ast.File, prefixes map[string][]byte) {
	for node := range ast.Preorder(file) {
		spec, isSpec := node.(*ast.ValueSpec)
		if !isSpec || spec.Type == nil {
			continue
		}
		typeName := ""
		if selector, isSelector := spec.Type.(*ast.SelectorExpr); isSelector {
			typeName = selector.Sel.Name
		} else if name, isName := spec.Type.(*ast.Ident); isName {
			typeName = name.Name
		}
		for index, value := range spec.Values {
			literal, isLiteral := value.(*ast.BasicLit)
			if !isLiteral {
				continue
			}
			number, err := strconv.ParseUint(literal.Value, 0, 8)
			if err != nil {
				number = uint64(literal.Value[1]) // A character.
			}
			if prefix := makeKindPrefix(typeName, byte(number)); prefix != nil {
				prefixes[spec.Names[index].Name] = prefix
			}
		}
	}
}

func TestEveryOwnRecordHasAnOwner(t *testing.T) {
	prefixes := map[string][]byte{}
	for _, directory := range []string{"..", "../../base/keys", "../../backup"} {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
			if err == nil {
				listKindPrefixes(file, prefixes)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if len(prefixes) < len(rules) {
		t.Errorf("the source declares %d kinds, expected at least one for each of the %d rules", len(prefixes), len(rules))
	}
	for name, prefix := range prefixes {
		if !slices.ContainsFunc(rules, func(candidate rule) bool { return bytes.HasPrefix(candidate.prefix, prefix) }) {
			t.Errorf("%s has no row in rules (owner.go); if it is stored under a partition key, add it to kindsOfPartitionKeys", name)
		}
	}
}

func TestRulesAreUnambiguous(t *testing.T) {
	for index := range rules {
		candidate := &rules[index]
		if findRule(candidate.prefix) != candidate || (candidate.findHash != nil) != (candidate.owner == ownerByKey) {
			t.Errorf("the rule of prefix %q is hidden by an earlier one, or its findHash does not fit its owner", candidate.prefix)
		}
	}
}
