package scale

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

const idleDuration = 10 * time.Second

// measureIdle prints the CPU and memory use of the servers without a load.
func (l *localCluster) measureIdle(ctx context.Context) error {
	processes := l.cluster.ListProcesses(devcluster.RoleNode, devcluster.RoleManager)
	start := time.Now()
	before, err := readCPUTimes(processes)
	if err != nil || !wait.Sleep(ctx, idleDuration) {
		return errors.Join(err, ctx.Err())
	}
	elapsed := time.Since(start)
	after, err := readCPUTimes(processes)
	if err != nil {
		return err
	}
	percents := map[devcluster.Role][]float64{}
	mebibytes := map[devcluster.Role][]uint64{}
	for index, process := range processes {
		residentBytes, _, err := rig.ReadResidentBytes(process.GetPID())
		if err != nil {
			return err
		}
		percents[process.Role] = append(percents[process.Role], 100*float64(after[index]-before[index])/float64(elapsed))
		mebibytes[process.Role] = append(mebibytes[process.Role], residentBytes>>20)
	}
	for _, role := range []devcluster.Role{devcluster.RoleNode, devcluster.RoleManager} {
		slices.Sort(percents[role])
		slices.Sort(mebibytes[role])
		median := len(percents[role]) / 2
		fmt.Fprintf(l.output, "idle %s, median / maximum: %.2f / %.2f%% of a core, %d / %d MiB resident\n", role,
			percents[role][median], slices.Max(percents[role]), mebibytes[role][median], slices.Max(mebibytes[role]))
	}
	return nil
}

func readCPUTimes(processes []*devcluster.Process) ([]time.Duration, error) {
	var cpuTimes []time.Duration
	for _, process := range processes {
		cpuTime, err := rig.ReadCPUTime(process.GetPID())
		if err != nil {
			return nil, err
		}
		cpuTimes = append(cpuTimes, cpuTime)
	}
	return cpuTimes, nil
}
