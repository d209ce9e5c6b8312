// Command mutate shows that the simulator's checks can fail. It removes one rule at a time from the production logic,
// through a build overlay that leaves the source tree unchanged, and prints what detects each mutant as a Markdown
// table. Run it from the repository root.
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// options configures the search for a detection.
type options struct {
	rootDirectory string
	// seedCount is the number of seeds after which a mutant without a test counts as missed.
	seedCount int
	// scriptSeedCount is the number of seeds with each of which a scripted test must detect its mutant.
	scriptSeedCount int
}

func main() {
	o := options{rootDirectory: "."}
	flag.IntVar(&o.seedCount, "count", 20000, "number of seeds after which a mutant counts as missed")
	flag.IntVar(&o.scriptSeedCount, "script-seeds", 1, "number of seeds with each of which a scripted test must detect its mutant")
	parallelCount := flag.Int("parallel", max(runtime.GOMAXPROCS(0)/2, 1), "number of mutants that run at once")
	shardIndex := flag.Int("shard-index", 0, "index of the shard to run, from 0")
	shardCount := flag.Int("shard-count", 1, "number of shards into which the mutants are divided")
	flag.Parse()
	selected, err := selectMutants(flag.Args(), *shardIndex, *shardCount)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	if err := printDetections(selected, o, max(*parallelCount, 1)); err != nil {
		os.Exit(1)
	}
}

// selectMutants returns one shard of the named mutants, or of all if names is empty.
func selectMutants(names []string, shardIndex, shardCount int) (selected []mutant, err error) {
	if shardIndex < 0 || shardIndex >= shardCount {
		return nil, fmt.Errorf("-shard-index is %d, expected at least 0 and less than -shard-count %d", shardIndex, shardCount)
	}
	for _, name := range names {
		if !slices.ContainsFunc(mutants, func(candidate mutant) bool { return candidate.name == name }) {
			return nil, fmt.Errorf("unknown mutant %q", name)
		}
	}
	named := slices.DeleteFunc(slices.Clone(mutants), func(candidate mutant) bool { return len(names) > 0 && !slices.Contains(names, candidate.name) })
	for index := shardIndex; index < len(named); index += shardCount {
		selected = append(selected, named[index])
	}
	return selected, nil
}

// printDetections prints a row for each mutant in order, and returns an error if any is missed.
func printDetections(selected []mutant, o options, parallelCount int) error {
	var group errgroup.Group
	group.SetLimit(parallelCount)
	rows := make([]string, len(selected))
	for index, candidate := range selected {
		group.Go(func() error {
			result, err := candidate.findDetection(o)
			if err != nil {
				result = "**missed** | " + err.Error()
			}
			rows[index] = fmt.Sprintf("| `%s` | %s |", candidate.name, result)
			return err
		})
	}
	err := group.Wait()
	fmt.Println("| Mutant | Detected by | Violation |\n|---|---|---|")
	for _, row := range rows {
		fmt.Println(row)
	}
	return err
}
