package compare

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const trackingClientCount, overloadClientCount = 256, 8

// runGenerators runs the measurement l. On the tracking and overload rigs it divides an open loop's rate and clients
// among several processes. One Go process polls at most 128 sockets at a time and starves them when it is saturated,
// and its garbage collector delays all of its arrivals together.
func (s *clusterSession) runGenerators(ctx context.Context, l load) (*loadgen.Report, error) {
	cores, rateIndex := s.layout.generatorCores, slices.Index(l, "--rate")+1
	isOverloadRig := s.layout.name == rigOverload
	if len(s.nodes) != trackingNodeCount && !isOverloadRig || rateIndex == 0 {
		return s.runGenerator(ctx, cores, l)
	}
	rate, err := strconv.ParseFloat(l[rateIndex], 64)
	if err != nil {
		return nil, err
	}
	count := max(1, min(s.options.GeneratorCount, len(cores)))
	clientCount, coreCount := trackingClientCount, 1
	if isOverloadRig {
		count = min(count, overloadClientCount)
		clientCount, coreCount = overloadClientCount, len(cores)/count
	}
	reports := make([]*loadgen.Report, count)
	group, ctx := errgroup.WithContext(ctx)
	for index := range count {
		share := l.addFlags("--rate", rate/float64(count), "--clients", (clientCount+index)/count,
			"--generator-count", count, "--generator-index", index)
		if changeIndex := slices.Index(share, "--rate-change") + 1; changeIndex != 0 {
			if share[changeIndex], err = divideRateChanges(share[changeIndex], count); err != nil {
				return nil, err
			}
		}
		group.Go(func() (err error) {
			reports[index], err = s.runGenerator(ctx, cores[index*coreCount:][:coreCount], share)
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

// divideRateChanges divides each rate in a value of --rate-change by generatorCount.
func divideRateChanges(value string, generatorCount int) (string, error) {
	changes := strings.Split(value, ",")
	for index, change := range changes {
		offset, rateText, _ := strings.Cut(change, "=")
		rate, err := strconv.ParseFloat(rateText, 64)
		if err != nil {
			return "", fmt.Errorf("rate change %q: %w", change, err)
		}
		changes[index] = fmt.Sprintf("%s=%.3f", offset, rate/float64(generatorCount))
	}
	return strings.Join(changes, ","), nil
}
