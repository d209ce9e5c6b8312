package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const nodeStateUp = "up"

// restartOutputTimeout bounds the wait for a restart command's output after its exit, because a server that it started
// may inherit the pipe.
const restartOutputTimeout = 100 * time.Millisecond

// skipDelay is the time for which a node must be down before an upgrade in progress skips it.
const skipDelay = 30 * time.Second

// A batch waits for its unsettled nodes for fullBatchTimeout, and then starts without them. If it has no others, it waits
// for primaryReturnTimeout, which keeps a node that fails repeatedly from stopping an upgrade.
const fullBatchTimeout, primaryReturnTimeout = 3 * time.Second, 45 * time.Second

// rollingUpgrade restarts every node once, in batches that the manager considers safe.
type rollingUpgrade struct {
	*commandSession
	request        *keelsonv1.PlanUpgradeRequest
	restartCommand string
	restartTimeout time.Duration
}

func newNodeUpgradeCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Restart all nodes in batches that keep every quorum",
		Long: `Restart all nodes in batches that keep every quorum. Without --restart-command, only print the batches.

For each batch it moves the primaries away, runs the restart command with "sh -c" for each node, waits until each node is
up in a new process, and undrains it. A node waits up to 45 s until those with which it shares many partitions have
their primaries back. The upgrade stops at the first failure, and skips nodes that are down or removed.
The restart command gets the variables NODE_NAME, NODE_ZONE, NODE_RACK and NODE_ADDRESS.`,
		Example: `  keelson node upgrade
  keelson node upgrade --target-version v1.1.0 --restart-command 'ssh "$NODE_NAME" sudo systemctl restart keelson-node'`,
		Args: requireArguments,
	}
	upgrade := rollingUpgrade{request: &keelsonv1.PlanUpgradeRequest{}}
	command.Flags().Uint32Var(&upgrade.request.BatchPercent, "batch-percent", 5, "maximum size of a batch, as a percentage of the nodes")
	command.Flags().StringVar(&upgrade.request.TargetVersion, "target-version", "", "skip nodes that run this version, and require it after a restart")
	command.Flags().StringVar(&upgrade.restartCommand, "restart-command", "", "shell command that restarts the node $NODE_NAME")
	command.Flags().DurationVar(&upgrade.restartTimeout, "restart-timeout", 10*time.Minute, "time in which a batch must be up again")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		upgrade.commandSession = s
		plan, err := invokeMethod(s, s.admin.PlanUpgrade, upgrade.request)
		if err != nil {
			return err
		}
		if upgrade.restartCommand == "" {
			return s.printTable(plan, formatUpgradePlan(plan))
		}
		nodes, err := s.getNodesByName()
		if err != nil {
			return err
		}
		maps.DeleteFunc(nodes, func(_ string, node *keelsonv1.NodeInfo) bool {
			return node.State == "down" || node.State == "removed" || upgrade.request.TargetVersion != "" && node.SoftwareVersion == upgrade.request.TargetVersion
		})
		if err := confirm(fmt.Sprintf("This restarts %d nodes in about %d batches. Nodes that are down are skipped.", len(nodes), len(plan.Batches))); err != nil {
			return err
		}
		executed, err := upgrade.restartNodes(nodes)
		if err != nil {
			return err
		}
		restartedCount := 0
		for _, batch := range executed.Batches {
			restartedCount += len(batch.Nodes)
		}
		return s.printResult(executed, "Restarted %d nodes in %d batches", restartedCount, len(executed.Batches))
	})
	return command
}

func formatUpgradePlan(plan *keelsonv1.PlanUpgradeResponse) [][]any {
	rows := [][]any{{"BATCH", "NODES"}}
	for index, batch := range plan.Batches {
		rows = append(rows, []any{index + 1, strings.Join(batch.Nodes, " ")})
	}
	for _, blocker := range plan.Blockers {
		rows = append(rows, []any{"blocked", blocker})
	}
	return rows
}

func (s *commandSession) getNodesByName() (map[string]*keelsonv1.NodeInfo, error) {
	response, err := invokeMethod(s, s.admin.ListNodes, &keelsonv1.ListNodesRequest{})
	if err != nil {
		return nil, err
	}
	nodes := map[string]*keelsonv1.NodeInfo{}
	for _, node := range response.Nodes {
		nodes[node.Name] = node
	}
	return nodes, nil
}

// restartNodes returns the batches that it restarted.
func (u rollingUpgrade) restartNodes(nodes map[string]*keelsonv1.NodeInfo) (*keelsonv1.PlanUpgradeResponse, error) {
	executed := &keelsonv1.PlanUpgradeResponse{}
	for pending := maps.Clone(nodes); len(pending) > 0; {
		batch, err := u.waitForSafeBatch(pending)
		if err != nil {
			return nil, err
		}
		if len(batch) == 0 {
			for _, name := range slices.Sorted(maps.Keys(pending)) {
				fmt.Fprintf(u.command.ErrOrStderr(), "Skipped %s, which is down or removed\n", escapeText(name))
			}
			break
		}
		fmt.Fprintf(u.command.ErrOrStderr(), "Batch %d, %d of %d nodes done: %s\n",
			len(executed.Batches)+1, len(nodes)-len(pending), len(nodes), escapeText(strings.Join(batch, " ")))
		if err := u.restartBatch(batch); err != nil {
			return nil, fmt.Errorf("the upgrade stopped, and %s may still be drained: %w", strings.Join(batch, ", "), err)
		}
		for _, name := range batch {
			delete(pending, name)
		}
		executed.Batches = append(executed.Batches, &keelsonv1.UpgradeBatch{Nodes: batch})
	}
	return executed, nil
}

// waitForSafeBatch returns the largest set of pending nodes that can restart together now. A subset of a safe batch is
// safe. The result is empty if every pending node is removed, or has been down for skipDelay.
func (u rollingUpgrade) waitForSafeBatch(pending map[string]*keelsonv1.NodeInfo) ([]string, error) {
	var largest []string
	startTime := time.Now()
	request := &keelsonv1.PlanUpgradeRequest{BatchPercent: u.request.BatchPercent, PendingNodes: slices.Sorted(maps.Keys(pending))}
	err := u.waitUntil(func() (waitState, error) {
		plan, err := invokeMethod(u.commandSession, u.admin.PlanUpgrade, request)
		if err != nil {
			return waitState{}, err
		}
		nodes, err := u.getNodesByName()
		if err != nil {
			return waitState{}, err
		}
		hasRemainingNode := slices.ContainsFunc(request.PendingNodes, func(name string) bool {
			node := nodes[name]
			return node != nil && node.State != "removed" && (node.State != "down" || node.DownSeconds < skipDelay.Seconds())
		})
		// A manager of release 0.4.0 ignores PendingNodes, and plans all batches.
		for _, batch := range plan.Batches {
			names := slices.DeleteFunc(selectSettledNodes(batch, time.Since(startTime)),
				func(name string) bool { return pending[name] == nil || nodes[name].GetState() == "down" })
			if len(names) > len(largest) {
				largest = names
			}
		}
		description := "Waiting until one of " + strings.Join(request.PendingNodes[:min(len(pending), 5)], ", ") + " can restart"
		return waitState{done: len(largest) > 0 || !hasRemainingNode, description: description, totalCount: len(pending), blockers: plan.Blockers}, nil
	})
	return largest, err
}

// selectSettledNodes returns the nodes of batch that may restart after the upgrade has waited for waitDuration.
func selectSettledNodes(batch *keelsonv1.UpgradeBatch, waitDuration time.Duration) []string {
	switch {
	case len(batch.UnsettledNodes) == 0 || waitDuration >= primaryReturnTimeout:
		return batch.Nodes
	case waitDuration >= fullBatchTimeout:
		return slices.DeleteFunc(batch.Nodes, func(name string) bool { return slices.Contains(batch.UnsettledNodes, name) })
	default:
		return nil
	}
}

func (u rollingUpgrade) restartBatch(names []string) error {
	before, err := u.getNodesByName()
	if err != nil {
		return err
	}
	// A node that an operator is draining keeps that drain.
	undrained := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return before[name].GetDraining() })
	if err := runConcurrently(undrained, func(name string) error {
		_, err := invokeMethod(u.commandSession, u.admin.DrainNode, &keelsonv1.DrainNodeRequest{Node: name, KeepReplicas: true})
		return err
	}); err != nil {
		return err
	}
	for _, name := range undrained {
		if _, err := u.drainNode(&keelsonv1.DrainNodeRequest{Node: name, KeepReplicas: true, PollOnly: true}, true); err != nil {
			return err
		}
	}
	if err := runConcurrently(names, func(name string) error { return u.runRestartCommand(before[name]) }); err != nil {
		return err
	}
	if err := u.waitUntilRestarted(names, before); err != nil {
		return err
	}
	return runConcurrently(undrained, func(name string) error {
		_, err := invokeMethod(u.commandSession, u.admin.UndrainNode, &keelsonv1.UndrainNodeRequest{Node: name})
		return err
	})
}

func runConcurrently(names []string, action func(name string) error) error {
	errs := make([]error, len(names))
	var group sync.WaitGroup
	for index, name := range names {
		group.Go(func() { errs[index] = action(name) })
	}
	group.Wait()
	return errors.Join(errs...)
}

func (u rollingUpgrade) runRestartCommand(node *keelsonv1.NodeInfo) error {
	ctx, cancel := context.WithTimeout(u.command.Context(), u.restartTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", "-c", u.restartCommand)
	command.Env = append(os.Environ(), "NODE_NAME="+node.GetName(), "NODE_ZONE="+node.GetZone(), "NODE_RACK="+node.GetRack(), "NODE_ADDRESS="+node.GetAddress())
	command.WaitDelay = restartOutputTimeout
	if output, err := command.CombinedOutput(); err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return fmt.Errorf("--restart-command for %s: %w\n%s", node.GetName(), err, strings.TrimSpace(string(output)))
	}
	return nil
}

func (u rollingUpgrade) waitUntilRestarted(names []string, before map[string]*keelsonv1.NodeInfo) error {
	deadline := time.Now().Add(u.restartTimeout)
	return u.waitUntil(func() (waitState, error) {
		nodes, err := u.getNodesByName()
		if err != nil {
			return waitState{}, err
		}
		var pending []string
		for _, name := range names {
			node := nodes[name]
			if node.GetState() != nodeStateUp || node.GetIncarnation() == before[name].GetIncarnation() {
				pending = append(pending, name)
			} else if u.request.TargetVersion != "" && node.SoftwareVersion != u.request.TargetVersion {
				return waitState{}, fmt.Errorf("%s restarted with version %s, not --target-version %s", name, node.SoftwareVersion, u.request.TargetVersion)
			}
		}
		if len(pending) > 0 && time.Now().After(deadline) {
			return waitState{}, fmt.Errorf("%s did not restart within --restart-timeout %s", strings.Join(pending, ", "), u.restartTimeout)
		}
		return waitState{done: len(pending) == 0, description: "Restarted nodes", doneCount: len(names) - len(pending), totalCount: len(names)}, nil
	})
}
