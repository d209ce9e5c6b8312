package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const listedOperationCount = 10

func newStatusCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster, and its reconfigurations and copies",
		Example: `  keelson status
  keelson status --json
  keelson status --wait`,
		Args: requireArguments,
	}
	wait := command.Flags().Bool("wait", false, "first wait until every partition has a primary and all its replicas")
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		if *wait {
			if err := s.waitUntil(s.checkFullyReplicated); err != nil {
				return err
			}
		}
		status, err := invokeMethod(s, s.admin.GetStatus, &keelsonv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		if s.json {
			return s.printMessage(status)
		}
		operations := &keelsonv1.ListOperationsResponse{}
		// A manager without state answers only GetStatus, and reports no operation.
		if status.ReconfigurationsActive+status.CopiesActive > 0 {
			operations, err = invokeMethod(s, s.admin.ListOperations, &keelsonv1.ListOperationsRequest{Limit: listedOperationCount})
			if err != nil {
				return err
			}
		}
		return s.printRows(formatStatus(status, operations))
	})
	return command
}

func (s *commandSession) checkFullyReplicated() (waitState, error) {
	status, err := invokeMethod(s, s.admin.GetStatus, &keelsonv1.GetStatusRequest{})
	if err != nil {
		return waitState{}, err
	}
	pendingCount := max(status.PartitionsWithoutPrimary, status.PartitionsUnderReplicated, status.PartitionsRebuilding)
	// The counts are 0 too while the manager has no state, or has yet to find or create the first table.
	awaitsTable := status.PartitionCount == 0 && slices.ContainsFunc(status.Problems, func(found *keelsonv1.Problem) bool {
		return problem.Kind(found.Kind) == problem.ManagerState || problem.Kind(found.Kind) == problem.NodesNeeded
	})
	return waitState{
		done: !awaitsTable && pendingCount == 0 && status.NodesUninspected == 0, description: "Healthy partitions",
		doneCount: int(status.PartitionCount) - int(pendingCount), totalCount: int(status.PartitionCount),
	}, nil
}

func formatStatus(status *keelsonv1.GetStatusResponse, operations *keelsonv1.ListOperationsResponse) [][]any {
	var warnings [][]any
	for index, warning := range status.Warnings {
		label := "Warning"
		if index < len(status.Problems) {
			warning += " See " + status.Problems[index].Runbook
			if problem.IsCritical(status.Problems[index]) {
				label = "Critical"
			}
		}
		warnings = append(warnings, []any{label, warning})
	}
	if status.Generation == "" {
		return warnings // The counts are unknown, not 0.
	}
	nodes := fmt.Sprintf("%d, %d down, %d draining, %d drained",
		status.NodeCount, status.NodesDown, status.NodesDraining-status.NodesDrained, status.NodesDrained)
	if status.NodesDown > 0 {
		// status.Problems has no entry for a node that is down, so no warning names its runbook.
		nodes += "; see " + problem.NodesNeeded.MakeProblem("").Runbook
	}
	partitions := fmt.Sprintf("%d, %d without a primary, %d under-replicated",
		status.PartitionCount, status.PartitionsWithoutPrimary, status.PartitionsUnderReplicated)
	if status.RedundancySecondsLeft > 0 {
		partitions += "; full redundancy in " + formatSeconds(status.RedundancySecondsLeft)
	}
	rows := [][]any{
		{"Cluster", fmt.Sprintf("%s, manager generation %s", status.ClusterId, status.Generation)},
		{"Manager", formatManagers(status.Managers)},
		{"Nodes", nodes},
		{"Tables", status.TableCount},
		{"Partitions", partitions},
		{"Reconfigurations", fmt.Sprintf("%d active, %d finished", status.ReconfigurationsActive, status.ReconfigurationsTotal)},
	}
	for _, change := range operations.Reconfigurations {
		rows = append(rows, []any{fmt.Sprintf("  %s/%d", change.Table, change.Partition), formatReconfiguration(change)})
	}
	copies := fmt.Sprintf("%d active, %d queued, %d finished", status.CopiesActive, status.CopiesQueued, status.CopiesTotal)
	if status.CopiesActive > 0 {
		copies += "; " + formatCopyProgress(status.CopiedBytes, status.CopyTotalBytes, status.CopySecondsLeft)
	}
	rows = append(rows, []any{"Copies", copies})
	for _, replicaCopy := range operations.Copies {
		rows = append(rows, []any{fmt.Sprintf("  %s/%d", replicaCopy.Table, replicaCopy.Partition), formatCopy(replicaCopy)})
	}
	if status.PartitionsRebuilding > 0 {
		rows = append(rows, []any{"Manager rebuild", fmt.Sprintf("%d partitions left", status.PartitionsRebuilding)})
	}
	if status.UnsettledClockStepSeconds >= 1 {
		rows = append(rows, []any{"Expiry", formatSeconds(status.UnsettledClockStepSeconds) +
			" late, until an hour after the step of the cluster's time or `keelson cluster accept-time --settle`"})
	}
	return append(rows, warnings...)
}

func formatReconfiguration(change *keelsonv1.Reconfiguration) string {
	return fmt.Sprintf("%s: %v to %v, step %s after %s",
		change.Reason, change.OldVoters, change.NewVoters, change.Step, formatSeconds(change.ElapsedSeconds))
}

func formatCopy(replicaCopy *keelsonv1.Copy) string {
	return fmt.Sprintf("%s to %s: %s", replicaCopy.Reason, replicaCopy.Node,
		formatCopyProgress(replicaCopy.CopiedBytes, replicaCopy.TotalBytes, replicaCopy.SecondsLeft))
}

func formatManagers(members []*keelsonv1.ManagerInfo) string {
	leader, unreachableCount := "", 0
	for _, member := range members {
		if member.Leader {
			leader = member.Address
		}
		if !member.Reachable {
			unreachableCount++
		}
	}
	return fmt.Sprintf("%d members, %d unreachable, leader %s", len(members), unreachableCount, leader)
}
