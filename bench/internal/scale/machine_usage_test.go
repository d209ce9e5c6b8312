package scale

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestMachineLoadSpansPauseAndRestartOfNode(t *testing.T) {
	load, previous := MachineLoad{Increases: usageCounters{}}, usageCounters{}
	for _, sample := range []usageCounters{
		{elapsedTime: 0, syncs: 100, diskWaitTime: 5},
		{elapsedTime: 2, diskWaitTime: 5},
		{elapsedTime: 4, syncs: 130, diskWaitTime: 6},
		{elapsedTime: 6, syncs: 7, diskWaitTime: 6},
		{elapsedTime: 8, syncs: 10, diskWaitTime: 5.9},
	} {
		load.addSample(previous, sample)
	}
	if load.Increases[syncs] != 40 || load.Increases[diskWaitTime] != 1 || load.FinishSeconds != 6 {
		t.Fatalf("the load is %+v, expected 40 syncs, 1 s of iowait and the restart at 6 s", load)
	}
}

func TestMachineLoadsSeparateTheLastTenth(t *testing.T) {
	var loads []MachineLoad
	for index := 20; index > 0; index-- {
		loads = append(loads, MachineLoad{
			Host: fmt.Sprint("host-", index), FinishSeconds: float64(index), Increases: usageCounters{totalCPUTime: 100, stolenTime: float64(index)},
		})
	}
	var output strings.Builder
	if err := writeMachineLoads(&output, loads); err != nil {
		t.Fatal(err)
	}
	for _, pattern := range []string{`half 10.0, 90% 18.0, last 20.0`, `the last, host-20`, `stolen by the host +9.5 +19.5 +20.0`} {
		if !regexp.MustCompile(pattern).MatchString(output.String()) {
			t.Errorf("the report does not match %q:\n%s", pattern, &output)
		}
	}
}
