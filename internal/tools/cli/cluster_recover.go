package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	maxConcurrentRecoveries = 16
	// survivorStartTimeout is the wait for a node that is down and not in --lost. It may have been started just now.
	survivorStartTimeout = 10 * time.Second
)

// clusterRecovery is one run of "cluster recover". Each of its steps does nothing once it is done.
type clusterRecovery struct {
	*commandSession
	lostNodes   []string
	allowsEmpty bool
}

// partitionRecovery is the plan for one partition without a quorum.
type partitionRecovery struct {
	Table          string   `json:"table"`
	Partition      uint32   `json:"partition"`
	SurvivingNodes []string `json:"surviving_nodes"`
	AbandonedNodes []string `json:"abandoned_nodes"`
	LastIndex      uint64   `json:"last_index"`
	Warning        string   `json:"warning"`
	// response is the manager's last description of the recovery.
	response *keelsonv1.ForceRecoverResponse
	tableID  string
}

func newClusterRecoverCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Continue without machines that are permanently lost; this can lose acknowledged writes",
		Long: `Continue without machines that are permanently lost. This rebuilds the manager if its state is lost, restarts each
partition that has lost its quorum from its surviving replicas, and removes the lost nodes. It can be repeated.
If most manager members are lost, first start the remaining ones with empty directories and only their addresses in --managers.`,
		Example: "  keelson cluster recover --lost node-2,node-3 --dry-run\n  keelson cluster recover --lost node-2,node-3",
		Args:    requireArguments,
	}
	r := &clusterRecovery{}
	command.Flags().StringSliceVar(&r.lostNodes, "lost", nil, "names of the nodes whose disks are lost (required)")
	command.Flags().BoolVar(&r.allowsEmpty, "allow-empty", false, "restart a partition empty if none of its replicas survives")
	isDryRun := command.Flags().Bool("dry-run", false, "only show what the command would do")
	cobra.CheckErr(command.MarkFlagRequired("lost"))
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		r.commandSession = s
		status, err := invokeMethod(s, s.admin.GetStatus, &keelsonv1.GetStatusRequest{})
		if err != nil {
			return fmt.Errorf("%w\nThe manager must answer; see `keelson cluster recover --help`", err)
		}
		needsRebuild := status.RebuildRequired || status.RebuildWaiting
		var plan []partitionRecovery
		if !needsRebuild {
			if plan, err = r.planRecoveries(); err != nil {
				return err
			}
		}
		if *isDryRun {
			return r.printPlan(r.describePlan(needsRebuild, plan), needsRebuild, plan)
		}
		if err := confirm(strings.Join(append(listRecoveryWarnings(plan), r.describePlan(needsRebuild, plan)), "\n")); err != nil {
			return err
		}
		if needsRebuild {
			if plan, err = r.rebuildAndPlan(); err != nil {
				return err
			}
		}
		if plan, err = r.callForceRecover(plan, true); err != nil {
			return fmt.Errorf("%w\nOther partitions may have been recovered as planned, and no node was removed. Repeat the command", err)
		}
		if err := r.removeLostNodes(); err != nil {
			return err
		}
		if plan, err = r.waitForPrimaries(plan); err != nil {
			return err
		}
		return r.printPlan(fmt.Sprintf("Recovered %d partitions. Add nodes to restore their redundancy.", len(plan)), needsRebuild, plan)
	})
	return command
}

func (r *clusterRecovery) describePlan(needsRebuild bool, plan []partitionRecovery) string {
	steps := fmt.Sprintf("This restarts %d partitions from their surviving replicas", len(plan))
	if needsRebuild {
		steps = "This rebuilds the manager from the other nodes, which can miss a table, a drop or a forced recovery. " +
			"It then restarts each partition without a quorum from its surviving replicas"
	}
	return fmt.Sprintf("%s, and removes %s. Acknowledged writes that reached no survivor are lost. The lost nodes must be stopped.",
		steps, strings.Join(r.lostNodes, ", "))
}

func (r *clusterRecovery) printPlan(summary string, needsRebuild bool, plan []partitionRecovery) error {
	if r.json {
		return r.printJSON(map[string]any{"rebuilds_manager": needsRebuild, "partitions": append([]partitionRecovery{}, plan...)})
	}
	var rows [][]any
	for index, p := range plan {
		if index == 0 {
			rows = append(rows, []any{"PARTITION", "SURVIVORS", "LAST INDEX", "ABANDONED"})
		}
		rows = append(rows, []any{
			fmt.Sprintf("%s/%d", p.Table, p.Partition), strings.Join(p.SurvivingNodes, ","), p.LastIndex, strings.Join(p.AbandonedNodes, ","),
		})
	}
	err := r.printRows(rows)
	for _, line := range append(listRecoveryWarnings(plan), summary) {
		err = errors.Join(err, r.printLine("%s", line))
	}
	return err
}

// listRecoveryWarnings returns the manager's warning, which names any other usable copy, for each partition of plan that
// loses all its items, a key range, or the log of a running node.
func listRecoveryWarnings(plan []partitionRecovery) (lines []string) {
	for _, p := range plan {
		if len(p.SurvivingNodes) == 0 || len(p.response.GetLostRanges())+len(p.response.GetIncompleteNodes()) > 0 {
			lines = append(lines, fmt.Sprintf("Partition %s/%d: %s", p.Table, p.Partition, p.Warning))
		}
	}
	return lines
}

func (r *clusterRecovery) rebuildAndPlan() ([]partitionRecovery, error) {
	response, err := invokeMethod(r.commandSession, r.admin.RebuildManager, &keelsonv1.RebuildManagerRequest{})
	if err != nil {
		return nil, err
	}
	progress := rebuildProgress{session: r.commandSession, startTime: time.Now(), waitsForNodes: true, request: &keelsonv1.ContinueRebuildRequest{
		Generation: response.Generation, MissingNodes: r.lostNodes, AllowMinority: true,
	}}
	if err := r.waitUntil(progress.checkRebuilt); err != nil {
		return nil, err
	}
	return r.planRecoveries()
}

// listPartitions returns the partitions of all tables whose health is minHealth or worse.
func (r *clusterRecovery) listPartitions(minHealth keelsonv1.PartitionHealth) (partitions []partitionRecovery, _ error) {
	tables, err := invokeMethod(r.commandSession, r.admin.ListTables, &keelsonv1.ListTablesRequest{})
	if err != nil {
		return nil, err
	}
	for _, table := range slices.DeleteFunc(tables.Tables, (*keelsonv1.TableInfo).GetDropping) {
		partitionMap, err := invokeMethod(r.commandSession, r.admin.GetPartitionMap, &keelsonv1.GetPartitionMapRequest{Table: table.Name})
		if err != nil {
			return nil, err
		}
		for position, health := range partitionMap.Health {
			if keelsonv1.PartitionHealth(health) >= minHealth {
				partitions = append(partitions, partitionRecovery{Table: table.Name, Partition: getMapIndex(partitionMap, position), tableID: table.Id})
			}
		}
	}
	return partitions, nil
}

// planRecoveries fails if any recovery would give up more than the lost nodes hold.
func (r *clusterRecovery) planRecoveries() (plan []partitionRecovery, _ error) {
	deadline := time.Now().Add(survivorStartTimeout)
	err := r.waitUntil(func() (state waitState, err error) {
		if plan, err = r.listPartitions(keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM); err != nil {
			return state, err
		}
		if plan, err = r.callForceRecover(plan, false); err != nil {
			return state, err
		}
		if err = r.checkAbandonedNodes(plan); err == nil || time.Now().After(deadline) {
			return waitState{done: true}, err
		}
		return waitState{description: "Surviving nodes", blockers: []string{err.Error()}, interruption: "no partition was recovered"}, nil
	})
	if err != nil {
		return nil, err
	}
	for _, p := range plan {
		if len(p.SurvivingNodes) == 0 && !r.allowsEmpty {
			return nil, fmt.Errorf("partition %s/%d has no surviving replica; restore its table from a backup, or add --allow-empty\n%s",
				p.Table, p.Partition, p.Warning)
		}
	}
	return plan, nil
}

func (r *clusterRecovery) checkAbandonedNodes(plan []partitionRecovery) error {
	for _, p := range plan {
		for _, name := range p.AbandonedNodes {
			if !slices.Contains(r.lostNodes, name) {
				return fmt.Errorf("a recovery of partition %s/%d would abandon node %q, which is not in --lost; start that node or name it",
					p.Table, p.Partition, name)
			}
		}
	}
	return nil
}

// callForceRecover fills in plan, and omits the partitions that recover by themselves.
func (r *clusterRecovery) callForceRecover(plan []partitionRecovery, isConfirmed bool) ([]partitionRecovery, error) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for index := range plan {
		group.Go(func() error {
			p := &plan[index]
			response, err := invokeMethod(r.commandSession, r.admin.ForceRecover, &keelsonv1.ForceRecoverRequest{
				Table: p.Table, Partition: p.Partition, Confirm: isConfirmed, AllowEmpty: r.allowsEmpty, OnlyIfNeeded: true,
				TableId: p.tableID, ExpectedPlan: omitLostRanges(p.response),
			})
			p.response, p.Warning = response, response.GetWarning()
			p.SurvivingNodes, p.AbandonedNodes, p.LastIndex = response.GetSurvivingNodes(), response.GetAbandonedNodes(), response.GetLastIndex()
			if response.GetUnneeded() {
				p.Table = ""
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(plan, func(p partitionRecovery) bool { return p.Table == "" }), err
}

func (r *clusterRecovery) removeLostNodes() error {
	nodes, err := invokeMethod(r.commandSession, r.admin.ListNodes, &keelsonv1.ListNodesRequest{})
	if err != nil {
		return err
	}
	for _, name := range r.lostNodes {
		// A replacement may already run under the name.
		if slices.ContainsFunc(nodes.Nodes, func(node *keelsonv1.NodeInfo) bool { return node.Name == name && node.State == "up" }) {
			continue
		}
		_, err := invokeMethod(r.commandSession, r.admin.RemoveNode, &keelsonv1.RemoveNodeRequest{Node: name, Force: true})
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return nil
}

// waitForPrimaries waits until every partition has a primary, and returns plan with the recoveries that this has needed. A
// recovery can complete a split, whose children then lack a quorum too.
func (r *clusterRecovery) waitForPrimaries(plan []partitionRecovery) ([]partitionRecovery, error) {
	deadline := time.Now().Add(survivorStartTimeout)
	err := r.waitUntil(func() (waitState, error) {
		pending, err := r.listPartitions(keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_PRIMARY)
		state := waitState{
			done: len(pending) == 0, description: "Recovered partitions", doneCount: max(len(plan)-len(pending), 0), totalCount: len(plan),
			interruption: "repeat the command",
		}
		if err != nil || state.done {
			return state, err
		}
		added, err := r.recoverWithoutConfirmation()
		if plan = append(plan, added...); err == nil {
			deadline = time.Now().Add(survivorStartTimeout)
		} else if time.Now().After(deadline) {
			return state, fmt.Errorf("%w\nThe planned partitions were recovered, and the lost nodes were removed. Repeat the command", err)
		}
		return state, nil
	})
	return plan, err
}

// recoverWithoutConfirmation recovers the partitions that lack a quorum. It fails if one would lose more than the lost nodes hold.
func (r *clusterRecovery) recoverWithoutConfirmation() ([]partitionRecovery, error) {
	plan, err := r.listPartitions(keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM)
	if err != nil {
		return nil, err
	}
	if plan, err = r.callForceRecover(plan, false); err != nil {
		return nil, err
	}
	if err := r.checkAbandonedNodes(plan); err != nil {
		return nil, err
	}
	if warnings := listRecoveryWarnings(plan); len(warnings) > 0 {
		return nil, errors.New(strings.Join(warnings, "\n"))
	}
	if plan, err = r.callForceRecover(plan, true); err != nil {
		return nil, err
	}
	return plan, nil
}
