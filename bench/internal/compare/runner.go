package compare

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
)

const startTimeout = 2 * time.Minute

// runner executes the rounds. In each round, every system runs on one rig before any system runs on the next.
type runner struct {
	options   *Options
	systems   []system
	scenarios []scenario
	layouts   []*layout
	results   Results
	log       io.Writer
}

func newRunner(options *Options, log io.Writer) (*runner, error) {
	r := &runner{options: options, log: log}
	var err error
	if r.scenarios, err = selectScenarios(options.Scenarios); err != nil {
		return nil, err
	}
	if r.systems, err = options.buildSystems(); err != nil {
		return nil, err
	}
	cores, err := rig.ListAllowedCores()
	if err != nil {
		return nil, err
	}
	for _, s := range r.scenarios {
		if !slices.ContainsFunc(r.layouts, func(l *layout) bool { return l.name == s.rig }) {
			l, err := buildLayout(s.rig, cores, options)
			if err != nil {
				return nil, err
			}
			r.layouts = append(r.layouts, l)
		}
	}
	for _, s := range r.systems {
		if slices.ContainsFunc(r.layouts, func(l *layout) bool { return len(r.listScenarios(s, l)) > 0 }) {
			r.results.Systems = append(r.results.Systems, s.getName())
		}
	}
	if len(r.results.Systems) == 0 {
		return nil, errors.New("no selected system can run a selected scenario")
	}
	return r, nil
}

func (r *runner) listScenarios(s system, l *layout) []scenario {
	return slices.DeleteFunc(slices.Clone(r.scenarios), func(candidate scenario) bool {
		return candidate.rig != l.name || !s.supportsRig(l.name) || (candidate.keelsonOnly && isPeer(s.getName()))
	})
}

// runRounds continues after a failed session, so that one failure does not discard the other figures.
func (r *runner) runRounds(ctx context.Context) error {
	start := time.Now()
	for round := 1; round <= r.options.RoundCount; round++ {
		for _, l := range r.layouts {
			for _, s := range r.systems {
				if len(r.listScenarios(s, l)) == 0 {
					continue
				}
				name := fmt.Sprintf("round %d, rig %s, %s", round, l.name, s.getName())
				fmt.Fprintf(r.log, "[%3.0f s] %s\n", time.Since(start).Seconds(), name)
				if err := r.runSession(ctx, s, *l, round); ctx.Err() != nil {
					return ctx.Err()
				} else if err != nil {
					fmt.Fprintf(r.log, "    FAILED: %v\n", err)
					r.results.Failures = append(r.results.Failures, name+": "+err.Error())
				}
				if err := r.results.writeFiles(r.options.OutputDirectory); err != nil {
					return err
				}
			}
		}
	}
	if count := len(r.results.Failures); count > 0 {
		return fmt.Errorf("%d sessions failed", count)
	}
	return nil
}

func (r *runner) runSession(ctx context.Context, s system, l layout, round int) (err error) {
	directory, err := os.MkdirTemp(r.options.DataDirectory, "keelson-bench-")
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, os.RemoveAll(directory))
		syscall.Sync() // The next system must not pay for this one's write-back.
	}()
	if l.name == rigCold {
		// A third of the limit is left to the managers and the page cache.
		l.nodeMemoryBytes = r.options.ColdMemoryMiB << 20 * 2 / 3 / trackingNodeCount
		if l.memoryGroup, err = rig.NewMemoryGroup("servers"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, l.memoryGroup.Close()) }()
	}
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	c, err := s.startCluster(startContext, &l, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.close()) }()
	current := &clusterSession{
		cluster: c, options: r.options, layout: &l, results: &r.results, systemName: s.getName(), round: round,
		directory: directory, log: r.log, preloaded: map[string]bool{}, epoch: time.Now(),
	}
	for _, selected := range r.listScenarios(s, &l) {
		if err := selected.run(current, ctx); err != nil {
			return fmt.Errorf("scenario %s: %w", selected.name, err)
		}
	}
	return nil
}
