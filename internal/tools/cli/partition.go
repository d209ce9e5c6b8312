package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const partitionHealthPrefix = "PARTITION_HEALTH_"

func newPartitionCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("partition", "Inspect, split and repair partitions", newPartitionListCommand(connection),
		newPartitionDescribeCommand(connection), newMovePrimaryCommand(connection), newForceRecoverCommand(connection),
		newDiscardLostCommand(connection), newPartitionSplitCommand(connection))
}

func newPartitionListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the health of a table's partitions",
		Example: "  keelson partition list --unhealthy --table shipments",
		Args:    requireArguments,
	}
	unhealthy := command.Flags().Bool("unhealthy", false, "omit the healthy partitions")
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		response, err := invokeMethod(s, s.admin.GetPartitionMap, &keelsonv1.GetPartitionMapRequest{Table: s.table})
		if err != nil {
			return err
		}
		rows := [][]any{{"PARTITION", "HEALTH"}}
		objects := []map[string]any{}
		for position, value := range response.Health {
			index := getMapIndex(response, position)
			if health := keelsonv1.PartitionHealth(value); !*unhealthy || health != keelsonv1.PartitionHealth_PARTITION_HEALTH_HEALTHY {
				rows = append(rows, []any{index, formatEnum(health, partitionHealthPrefix)})
				objects = append(objects, map[string]any{"partition": index, "health": health.String()})
			}
		}
		if s.json {
			return s.printJSON(map[string]any{"partitions": objects})
		}
		return s.printRows(rows)
	})
	return command
}

func newPartitionDescribeCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "describe [INDEX]",
		Short: "Show a partition's replicas, why it is unavailable and what restores it",
		Example: `  keelson partition describe 17
  keelson partition describe --partition-key shipment-42`,
		Args: requireArguments,
	}
	partitionKey := command.Flags().StringP("partition-key", "k", "", "select the partition that holds this partition key or workflow ID")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request := &keelsonv1.DescribePartitionRequest{Table: s.table, PartitionKey: *partitionKey}
		if (len(arguments) == 0) == (*partitionKey == "") {
			return newUsageError("exactly one of INDEX and --partition-key is required")
		}
		if len(arguments) > 0 {
			var err error
			request.Partition, err = parseCount("INDEX", arguments[0])
			if err != nil {
				return err
			}
		}
		partition, err := invokeMethod(s, s.admin.DescribePartition, request)
		if err != nil {
			return err
		}
		return s.printTable(partition, formatPartition(partition))
	})
	return command
}

func formatPartition(partition *keelsonv1.DescribePartitionResponse) [][]any {
	rows := [][]any{
		{"Partition", fmt.Sprintf("%s/%d", partition.Table, partition.Partition)},
		{"Health", formatEnum(partition.Health, partitionHealthPrefix)},
		{"Configuration", partition.Number},
		{"Primary", cmp.Or(partition.Primary, "none")},
	}
	if partition.Reconfiguration != nil {
		rows = append(rows, []any{"Reconfiguration", formatReconfiguration(partition.Reconfiguration)})
	}
	if partition.Copy != nil {
		rows = append(rows, []any{"Copy", formatCopy(partition.Copy)})
	}
	if partition.RecoveryCount > 0 {
		rows = append(rows, []any{"Forced recoveries", partition.RecoveryCount})
	}
	if partition.Problem != "" {
		rows = append(rows, []any{"Problem", partition.Problem}, []any{"Remedy", partition.Remedy})
	}
	rows = append(rows, nil, []any{"NODE", "RACK", "ROLE", "STATE", "CONSISTENT", "LAST INDEX", "SIZE"})
	for _, replica := range partition.Replicas {
		report := []any{"-", "-", "-"}
		if replica.Answered {
			report = []any{replica.Consistent, replica.LastIndex, humanize.IBytes(replica.TotalBytes)}
		}
		rows = append(rows, append([]any{replica.Node, formatRack(replica.Zone, replica.Rack), replica.Role, replica.State}, report...))
	}
	return rows
}

func newMovePrimaryCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "move-primary INDEX NODE",
		Short:   "Make another voter the primary of a partition",
		Example: "  keelson partition move-primary 17 node-3",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			index, err := parseCount("INDEX", arguments[0])
			if err != nil {
				return err
			}
			response, err := invokeMethod(s, s.admin.MovePrimary, &keelsonv1.MovePrimaryRequest{Table: s.table, Partition: index, Node: arguments[1]})
			if err != nil {
				return err
			}
			return s.printResult(response, "%s is the primary of partition %d in configuration %s", arguments[1], index, response.Number)
		}),
	}
}

func newForceRecoverCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "force-recover INDEX",
		Short: "Restart a partition whose quorum is permanently lost; this can lose acknowledged writes",
		Example: `  keelson partition force-recover 17 --dry-run
  keelson partition force-recover 17
  keelson partition force-recover 17 --source node-3:replica-49d4a61c07000011`,
		Args: requireArguments,
	}
	request := &keelsonv1.ForceRecoverRequest{}
	command.Flags().BoolVar(&request.AllowEmpty, "allow-empty", false, "if no replica survives, restart the partition empty")
	command.Flags().StringVar(&request.Source, "source", "", `restart from this one copy: an ID of "keelson quarantine list", or a surviving node`)
	dryRun := command.Flags().Bool("dry-run", false, "only show what may be lost")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		var err error
		request.Partition, err = parseCount("INDEX", arguments[0])
		if err != nil {
			return err
		}
		request.Table = s.table
		response, err := invokeMethod(s, s.admin.ForceRecover, request)
		if err != nil {
			return err
		}
		if *dryRun {
			return s.printResult(response, "%s", formatRecovery(response))
		}
		if err := confirm(formatRecovery(response)); err != nil {
			return err
		}
		request.Confirm, request.ExpectedPlan = true, omitLostRanges(response)
		response, err = s.startRecovery(request)
		if err != nil {
			return err
		}
		return s.printResult(response, "Started the recovery of partition %d. %s", request.Partition, formatRecovery(response))
	})
	return command
}

// omitLostRanges returns plan, which may be nil, without the ranges that its digest identifies.
func omitLostRanges(plan *keelsonv1.ForceRecoverResponse) *keelsonv1.ForceRecoverResponse {
	if plan.GetLostRangesDigest() != "" {
		plan = proto.CloneOf(plan)
		plan.LostRanges = nil
	}
	return plan
}

func formatRecovery(recovery *keelsonv1.ForceRecoverResponse) string {
	return fmt.Sprintf("Surviving replicas: %s (last index %d). Abandoned replicas: %s. %s",
		cmp.Or(strings.Join(recovery.SurvivingNodes, ", "), "none"), recovery.LastIndex,
		strings.Join(recovery.AbandonedNodes, ", "), recovery.Warning)
}
