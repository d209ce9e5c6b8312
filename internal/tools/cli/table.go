package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newTableCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("table", "Create, list, change and drop tables", newTableCreateCommand(connection),
		newTableListCommand(connection), newTableSetReplicasCommand(connection), newTableSetCommand(connection),
		newTableSplitCommand(connection), newTableDropCommand(connection),
		newPauseWorkflowsCommand(connection, true), newPauseWorkflowsCommand(connection, false))
}

func newTableCreateCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a table, and wait until its partitions have primaries",
		Example: "  keelson table create shipments --partitions 1000 --replicas 5",
		Args:    requireArguments,
	}
	request := &keelsonv1.CreateTableRequest{}
	command.Flags().Uint32Var(&request.PartitionCount, "partitions", 64, "initial partition count; splits can raise it")
	command.Flags().Uint32Var(&request.ReplicaCount, "replicas", 3, "replica count: 3 to 5, or 1 for development")
	request.Settings, _ = addSettingFlags(command.Flags())
	wait := addWaitFlag(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request.Name = arguments[0]
		response, err := invokeMethod(s, s.admin.CreateTable, request)
		if err == nil && *wait {
			response.Table, err = s.waitForTable(response.Table, "Partitions with a primary", (*keelsonv1.TableInfo).GetPartitionsWithoutPrimary)
		}
		if err != nil {
			return err
		}
		return s.printResult(response, "Created table %q with %d partitions of %d replicas",
			request.Name, response.Table.GetPartitionCount(), response.Table.GetReplicaCount())
	})
	return command
}

// waitForTable waits until countPending returns 0 for the table with the name of expected, and with its ID if that is set.
func (s *commandSession) waitForTable(
	expected *keelsonv1.TableInfo, description string, countPending func(*keelsonv1.TableInfo) uint32,
) (*keelsonv1.TableInfo, error) {
	var table *keelsonv1.TableInfo
	err := s.waitUntil(func() (waitState, error) {
		var err error
		table, err = s.findTable(expected.GetName())
		if err != nil {
			return waitState{}, err
		}
		if expected.GetId() != "" && table.Id != expected.Id {
			return waitState{}, fmt.Errorf("%w: table %q with the ID %s has been dropped; the name now has the ID %s",
				client.ErrNotFound, table.Name, expected.Id, table.Id)
		}
		pendingCount := countPending(table)
		return waitState{
			done: pendingCount == 0, description: description,
			doneCount: int(table.PartitionCount - pendingCount), totalCount: int(table.PartitionCount),
		}, nil
	})
	return table, err
}

func makeUndoneChangeError(tableName, fieldName string) error {
	return fmt.Errorf("another command or a manager rebuild has undone the change of %s in table %q", fieldName, tableName)
}

func (s *commandSession) findTable(name string) (*keelsonv1.TableInfo, error) {
	response, err := invokeMethod(s, s.admin.ListTables, &keelsonv1.ListTablesRequest{})
	if err != nil {
		return nil, err
	}
	for _, table := range response.Tables {
		if table.Name == name {
			return table, nil
		}
	}
	return nil, fmt.Errorf("%w: table %q does not exist", client.ErrNotFound, name)
}

func newTableListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the tables", Example: "  keelson table list", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			response, err := invokeMethod(s, s.admin.ListTables, &keelsonv1.ListTablesRequest{})
			if err != nil {
				return err
			}
			rows := [][]any{{"NAME", "PARTITIONS", "REPLICAS", "WITHOUT PRIMARY", "UNDER-REPLICATED", "RESIZING"}}
			for _, table := range response.Tables {
				name := table.Name
				switch {
				case table.Dropping:
					name += " (being dropped)"
				case table.Settings.GetRestoring():
					name += " (being restored)"
				case table.Settings.GetWorkflowsPaused():
					name += " (workflows paused)"
				}
				if zone := table.Settings.GetPrimaryZone(); zone != "" {
					name += " (primaries in " + zone + ")"
				}
				rows = append(rows, []any{name, table.PartitionCount, table.ReplicaCount, table.PartitionsWithoutPrimary,
					table.PartitionsUnderReplicated, table.PartitionsResizing})
			}
			return s.printTable(response, rows)
		}),
	}
}

func newTableSetReplicasCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:               "set-replicas NAME COUNT",
		Short:             "Change a table's replica count, and wait for the change",
		Example:           "  keelson table set-replicas shipments 5",
		Args:              requireArguments,
		ValidArgsFunction: connection.completeNames(listTableNames),
	}
	wait := addWaitFlag(command)
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		replicaCount, err := parseCount("COUNT", arguments[1])
		if err != nil {
			return err
		}
		table, err := s.findTable(arguments[0])
		if err == nil && replicaCount < table.ReplicaCount {
			err = confirm(fmt.Sprintf("This lowers the replica count of table %q from %d to %d.", table.Name, table.ReplicaCount, replicaCount))
		}
		if err != nil {
			return err
		}
		response, err := invokeMethod(s, s.admin.SetReplicas, &keelsonv1.SetReplicasRequest{Table: table.Name, TableId: table.Id, ReplicaCount: replicaCount})
		if err == nil && *wait {
			response.Table, err = s.waitForTable(response.Table, "Resized partitions", (*keelsonv1.TableInfo).GetPartitionsResizing)
			if err == nil && response.Table.ReplicaCount != replicaCount {
				err = makeUndoneChangeError(table.Name, "replica_count")
			}
		}
		if err != nil {
			return err
		}
		return s.printResult(response, "Set the replica count of table %q to %d", table.Name, replicaCount)
	})
	return command
}

func parseCount(argumentName, text string) (uint32, error) {
	count, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, newUsageError("%s %q is not a non-negative decimal integer", argumentName, text)
	}
	return uint32(count), nil
}

func newTableDropCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:               "drop NAME",
		Short:             "Delete a table with all its items and workflows",
		Example:           "  keelson table drop shipments",
		Args:              requireArguments,
		ValidArgsFunction: connection.completeNames(listTableNames),
	}
	isForced := command.Flags().Bool("force", false, "skip partitions that have lost their quorum; their nodes must be stopped")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		table, err := s.findTable(arguments[0])
		if err != nil {
			return err
		}
		if err := confirm(fmt.Sprintf("This deletes table %q with all its items and workflows. It cannot be undone.", table.Name)); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.admin.DropTable, &keelsonv1.DropTableRequest{Table: table.Name, TableId: table.Id, Force: *isForced})
		if err != nil {
			return err
		}
		return s.printResult(response, "Dropped table %q", table.Name)
	})
	return command
}
