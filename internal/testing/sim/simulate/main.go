// Command simulate runs a range of simulator seeds in parallel, or traces one. See docs/internals/simulation.md.
package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/testing/sim"
)

type options struct {
	firstSeed, seedCount                  uint64
	selection                             sim.Selection
	maxViolations                         int
	maxDuration                           time.Duration
	printsTrace, printsPaths, checkReplay bool
}

func main() {
	var o options
	flag.Uint64Var(&o.firstSeed, "seed", 0, "first seed")
	flag.Uint64Var(&o.seedCount, "count", 1000, "number of seeds")
	flag.IntVar(&o.maxViolations, "max-violations", 10, "stop after this many violations")
	flag.DurationVar(&o.maxDuration, "duration", 0, "start no seed after this time, unless it is 0")
	flag.BoolVar(&o.printsTrace, "trace", false, "run only the first seed and print each of its events")
	flag.BoolVar(&o.printsPaths, "paths", false, "print the count of each fault and protocol path")
	flag.BoolVar(&o.checkReplay, "check-replay", false, "run each seed twice and compare all messages")
	flag.Func("families", "draw only the faults of these comma-separated families: "+strings.Join(sim.ListFamilies(), ","), func(names string) error {
		o.selection.Families = strings.Split(names, ",")
		return nil
	})
	flag.Func("focus", "enable every fault of these comma-separated families in each seed, with a higher weight", func(names string) error {
		o.selection.Focus = strings.Split(names, ",")
		return nil
	})
	flag.BoolVar(&o.selection.Impairments, "impairments", false, "run lasting faults of nodes that reach the manager, and check the status and the repairs")
	flag.BoolVar(&o.selection.Outages, "outages", false, "run several outages in a row with intact disks, without any waiver or operator")
	flag.Parse()
	if err := o.selection.Validate(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	ballast := configureHeap()
	run := runSeeds
	if o.printsTrace {
		run = traceSeed
	}
	err := run(o)
	runtime.KeepAlive(ballast)
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// configureHeap gives the heap huge pages, and returns a ballast. The live heap is small, so the collector would otherwise
// run continuously, and a tight memory limit would return pages to the kernel after each cycle.
func configureHeap() (ballast []byte) {
	ballastBytes := int64(runtime.GOMAXPROCS(0)) * 96 << 20
	tuning.ConfigureHeap(tuning.MemoryBudget{TotalBytes: 8 * ballastBytes})
	debug.SetGCPercent(100)
	return make([]byte, ballastBytes)
}

func traceSeed(o options) error {
	output := bufio.NewWriter(os.Stdout)
	return errors.Join(sim.Run(o.firstSeed, o.selection, output).Violation, output.Flush())
}

// summary adds up the results of the seeds.
type summary struct {
	seedCount, violationCount, eventCount int
	simulatedTime                         time.Duration
	totals, seedCounts                    map[string]int
}

func (s *summary) addResult(result sim.Result) {
	s.seedCount++
	s.eventCount += result.EventCount
	s.simulatedTime += result.SimulatedTime
	for name, count := range result.Counters {
		s.totals[name] += count
		s.seedCounts[name] += min(count, 1)
	}
	if result.Violation != nil {
		s.violationCount++
		message, _, _ := strings.Cut(result.Violation.Error(), "\ngoroutine ")
		fmt.Println("VIOLATION", message)
	}
}

func runSeeds(o options) error {
	total := summary{totals: map[string]int{}, seedCounts: map[string]int{}}
	var mutex sync.Mutex
	var nextOffset atomic.Uint64
	var group sync.WaitGroup
	start := time.Now()
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for offset := nextOffset.Add(1) - 1; offset < o.seedCount; offset = nextOffset.Add(1) - 1 {
				result := sim.Run(o.firstSeed+offset, o.selection, nil)
				if o.checkReplay && result.Violation == nil && sim.Run(result.Seed, o.selection, nil).Digest != result.Digest {
					result.Violation = fmt.Errorf("seed %d: two runs sent different messages", result.Seed)
				}
				mutex.Lock()
				total.addResult(result)
				if total.violationCount >= o.maxViolations || o.maxDuration > 0 && time.Since(start) > o.maxDuration {
					nextOffset.Store(o.seedCount)
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	if o.printsPaths {
		fmt.Printf("%12s %8s  %s\n", "count", "seeds", "name")
		for _, name := range slices.Sorted(maps.Keys(total.totals)) {
			fmt.Printf("%12d %8d  %s\n", total.totals[name], total.seedCounts[name], name)
		}
	}
	fmt.Printf("%d seeds, %v of simulated time and %d events in %v\n",
		total.seedCount, total.simulatedTime.Round(time.Second), total.eventCount, time.Since(start).Round(time.Millisecond))
	if total.violationCount > 0 {
		return fmt.Errorf("%d violations; replay one with -trace -seed SEED and the same -families, -focus, -outages and -impairments", total.violationCount)
	}
	return nil
}
