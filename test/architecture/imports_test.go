package architecture_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// importRule is the row of the import table for one directory of internal.
type importRule struct {
	// order lists the directory's packages. A package imports only those before it.
	order string
	// dependencies lists the packages and directories elsewhere that they may import, besides base and proto.
	dependencies string
}

// importTable omits base, whose packages import only each other, and testing and tools, which no server imports.
var importTable = map[string]importRule{
	"cluster": {order: "routing/relay routing clustertime forks highwater liveness problem quota retry traffic"},
	"dataplane": {
		// replica follows the services, which therefore reach it only through the interfaces of partition.
		order: `partition job kv workflow/record workflow/dispatch feed workflow/schedule workflow/stuck workflow/outbox
			workflow/activation workflow/maintenance staging workflow/workflowcore loading entrylog transfer replica shard`,
		dependencies: "cluster storage/run",
	},
	"storage": {
		order:        "aio medium wal wal/memdisk restart datadir run engine rowcache runengine store",
		dependencies: "dataplane/partition",
	},
	"manager": {
		order: `weight placement state view nodes promotion reconfigure scheduler split recovery admin leader consensus
			managercore managerserver`,
		dependencies: "cluster dataplane/partition dataplane/entrylog rpc storage/datadir storage/medium storage/restart storage/wal",
	},
	"rpc": {
		order:        "coalesce dashboard security transport transport/transportmetrics gateway",
		dependencies: "client cluster",
	},
	"backup": {order: "coordinator repository backupserver", dependencies: "client cluster dataplane storage/medium storage/run"},
	"node": {
		order:        "tuning loadmeter backlog agent quarantinedstore workerhub nodecore controlclient nodeserver",
		dependencies: "backup client cluster dataplane rpc storage",
	},
}

// checkImports takes names without the module's path and without "internal/".
func checkImports(name string, imports []string) (violations []string) {
	directory, member, _ := strings.Cut(name, "/")
	if directory == "testing" || directory == "tools" {
		return nil
	}
	rule := importTable[directory]
	allowedPrefixes := append(strings.Fields(rule.dependencies), "base", "proto")
	order := strings.Fields(rule.order)
	index := slices.Index(order, member)
	if index < 0 && directory != "base" {
		return []string{fmt.Sprintf("importTable lacks the package %s", name)}
	}
	for _, imported := range imports {
		sibling, isSibling := strings.CutPrefix(imported, directory+"/")
		if !hasPathPrefix(imported, allowedPrefixes...) && (!isSibling || !slices.Contains(order[:index], sibling)) {
			violations = append(violations, fmt.Sprintf("%s imports %s, which importTable forbids", name, imported))
		}
	}
	return violations
}

func listProjectImports(listed goPackage) (names []string) {
	for _, importPath := range listed.Imports {
		if name, isProject := strings.CutPrefix(importPath, modulePath+"/"); isProject {
			names = append(names, strings.TrimPrefix(name, "internal/"))
		}
	}
	return names
}

func TestImportsFollowTable(t *testing.T) {
	packages := listPackages(t)
	for _, path := range slices.Sorted(maps.Keys(packages)) {
		if name, isInternal := strings.CutPrefix(path, "internal/"); isInternal {
			for _, violation := range checkImports(name, listProjectImports(packages[path])) {
				t.Error(violation)
			}
		}
	}
	for directory, rule := range importTable {
		for member := range strings.FieldsSeq(rule.order) {
			getPackage(t, "internal/"+directory+"/"+member)
		}
	}
}

func TestImportCheckDetectsEachViolation(t *testing.T) {
	for name, imported := range map[string]string{
		"dataplane/kv": "dataplane/replica", "manager/admin": "dataplane/replica", "storage/store": "cluster/routing",
		"base/id": "cluster/retry", "node/agent": "testing/sim", "node/unlisted": "base/id",
	} {
		if violations := checkImports(name, []string{"base/keys", imported}); len(violations) != 1 {
			t.Errorf("an import of %s in %s has the violations %q, expected one", imported, name, violations)
		}
	}
}

func TestClientsImportNoDataPlane(t *testing.T) {
	for _, name := range []string{"client", "workflow", "internal/rpc/gateway"} {
		for _, dependency := range getPackage(t, name).Deps {
			if hasPathPrefix(dependency, modulePath+"/internal/dataplane") {
				t.Errorf("package %s depends on %s", name, dependency)
			}
		}
	}
}
