package compare

import (
	"context"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/loadgen"
)

const trackingClientCount = 256

// runGenerators runs the measurement l. On the tracking rigs it divides the rate and the clients among several
// processes, because one Go process polls at most 128 sockets at a time and starves them when it is saturated.
func (s *session) runGenerators(ctx context.Context, l load) (*loadgen.Report, error) {
	cores, rateIndex := s.layout.generatorCores, slices.Index(l, "--rate")+1
	if len(s.nodes) != trackingNodeCount || rateIndex == 0 {
		return s.runGenerator(ctx, cores, l)
	}
	rate, err := strconv.ParseFloat(l[rateIndex], 64)
	if err != nil {
		return nil, err
	}
	count := max(1, min(s.options.GeneratorCount, len(cores)))
	reports := make([]*loadgen.Report, count)
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		share := l.addFlags("--rate", rate/float64(count), "--clients", (trackingClientCount+index)/count,
			"--generator-count", count, "--generator-index", index)
		group.Go(func() (err error) {
			reports[index], err = s.runGenerator(ctx, cores[index:][:1], share)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	merged := reports[0]
	for _, report := range reports[1:] {
		if err := merged.Result.MergeResult(report.Result); err != nil {
			return nil, err
		}
	}
	merged.SetResult(merged.Result)
	return merged, nil
}
