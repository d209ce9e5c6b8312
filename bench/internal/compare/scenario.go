package compare

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// scenario measures some figures on a running cluster.
type scenario struct {
	name        string
	rig         rigName
	description string
	// isGoal is set if the scenario measures a row of the goals table.
	isGoal bool
	// keelsonOnly is set if the peers of the rig cannot run the scenario.
	keelsonOnly bool
	run         func(*clusterSession, context.Context) error
}

// scenarios is in execution order. On each rig, the scenarios that disturb the cluster come last.
var scenarios = []scenario{
	{"latency", rigKeyValue, "read and write p50 of one client", true, false, (*clusterSession).measureLatency},
	{"kv", rigKeyValue, "peak throughput of kv over a concurrency sweep", true, false, (*clusterSession).measureKeyValue},
	{"kv-write", rigKeyValue, "peak throughput of kv-write over a concurrency sweep", true, false, (*clusterSession).measureKeyValueWrites},
	{"grpc", rigKeyValue, "kv over gRPC as a share of the native protocol", true, true, (*clusterSession).measureGRPCShare},
	{"large-value", rigKeyValue, "gets and puts of 1 MiB values", false, true, (*clusterSession).measureLargeValues},
	{"hot-key", rigKeyValue, "increments of one key, and their effect on other keys", false, true, (*clusterSession).measureHotKey},
	{"sigstop", rigKeyValue, "write stall after SIGSTOP of a leader", true, false, (*clusterSession).measurePauseStall},
	{"sigkill", rigKeyValue, "write stall after SIGKILL of a leader", true, false, (*clusterSession).measureCrashStall},
	{"idle", rigIdle, "CPU and memory of a node with --idle-partitions idle replicas", true, false, (*clusterSession).measureIdleCost},
	{"workflow", rigWorkflow, "peak steps/s, and the step p50 of one caller", true, false, (*clusterSession).measureWorkflow},
	{"queue", rigWorkflow, "messages that pass through workflow inboxes", false, true, (*clusterSession).measureQueues},
	{"tracking", rigTracking, "highest tracking rate a core with p99 <= 20 ms", true, true, (*clusterSession).measureTracking},
	{"sustained", rigTracking, "p99 at the start and the end of a long tracking run", false, true, (*clusterSession).measureSustainedLoad},
	{"tracking-cold", rigCold, "tracking-cold with the servers in a memory cgroup", false, true, (*clusterSession).measureColdTracking},
	{"overload", rigOverload, "goodput, memory and recovery at three times the peak", false, true, (*clusterSession).measureOverload},
	{"matrix", rigMatrix, "each interface at a small and a ten-times-larger size", false, true, (*clusterSession).measureMatrix},
}

// selectScenarios resolves scenario names, "goals" and "all".
func selectScenarios(names []string) ([]scenario, error) {
	matchesName := func(s scenario, name string) bool {
		return name == s.name || name == "all" || (name == "goals" && s.isGoal)
	}
	for _, name := range names {
		if !slices.ContainsFunc(scenarios, func(s scenario) bool { return matchesName(s, name) }) {
			return nil, fmt.Errorf("unknown scenario %q; the scenarios are:\n%s", name, describeScenarios())
		}
	}
	return slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return matchesName(s, name) })
	}), nil
}

func describeScenarios() string {
	var text strings.Builder
	for _, s := range scenarios {
		suffix := ""
		if s.isGoal {
			suffix = " (in goals)"
		}
		fmt.Fprintf(&text, "  %-14s %s%s\n", s.name, s.description, suffix)
	}
	return text.String()
}
