// Package scale runs a scenario on a cluster of many machines. A generator on each machine runs its share of the load
// and records a history. One collector samples the cluster's status, merges what the generators upload, checks the
// histories, and reports the effect of each fault. The faults themselves are injected by other means, at the times
// that the schedule names; the machines' clocks must agree to within a small part of the delays to be measured.
package scale

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// Fault is an expected event.
type Fault struct {
	// After is the time since the start of the measurement.
	After time.Duration
	// Victims are the racks and nodes that stop answering for the rest of the run. It is empty for any other event,
	// such as the heal of a split or a cold start.
	Victims []string
}

func bindFaultFlag(flags *pflag.FlagSet, texts *[]string) {
	flags.StringArrayVar(texts, "fault", nil, "an expected fault: TIME, or TIME=NAME,... with the racks and nodes that fail (repeatable)")
}

func parseFaults(texts []string) ([]Fault, error) {
	var faults []Fault
	for _, text := range texts {
		afterText, victims, _ := strings.Cut(text, "=")
		after, err := time.ParseDuration(afterText)
		if err != nil || after < 0 {
			return nil, fmt.Errorf("--fault %q does not start with a non-negative duration", text)
		}
		faults = append(faults, Fault{After: after, Victims: strings.FieldsFunc(victims, func(r rune) bool { return r == ',' })})
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.After, b.After) })
	return faults, nil
}

// resolveVictims returns the names of the nodes that each fault stops.
func resolveVictims(ctx context.Context, c *client.Client, faults []Fault) ([][]string, error) {
	response, err := c.GetAdmin().ListNodes(ctx, &keelsonv1.ListNodesRequest{})
	if err != nil {
		return nil, fmt.Errorf("list the nodes: %w", err)
	}
	nodeNames := make([][]string, len(faults))
	for index, fault := range faults {
		for _, victim := range fault.Victims {
			previousCount := len(nodeNames[index])
			for _, node := range response.GetNodes() {
				if node.GetName() == victim || node.GetRack() == victim {
					nodeNames[index] = append(nodeNames[index], node.GetName())
				}
			}
			if len(nodeNames[index]) == previousCount {
				return nil, fmt.Errorf("the fault at %v names %q, which is no rack and no node", fault.After, victim)
			}
		}
	}
	return nodeNames, nil
}

func hasVictims(faults []Fault) bool {
	return slices.ContainsFunc(faults, func(fault Fault) bool { return len(fault.Victims) > 0 })
}
