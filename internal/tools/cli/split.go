package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	splitInterruption = "no further split starts"
	// lastCallTimeout bounds the wait of an interrupted command for its running call.
	lastCallTimeout = 2 * time.Second
)

// invokeSplitMethod is invokeMethod, except that an interruption lets the call end. The manager starts splits until then.
func invokeSplitMethod[Request, Response any](s *commandSession, method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.command.Context()), s.timeout)
	defer cancel()
	defer context.AfterFunc(s.command.Context(), func() { time.AfterFunc(lastCallTimeout, cancel) })()
	return method(ctx, request)
}

func newPartitionSplitCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "split INDEX",
		Short:   "Replace a partition by two, and wait until they serve",
		Example: "  keelson partition split 17 --table shipments",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			index, err := parseCount("INDEX", arguments[0])
			if err != nil {
				return err
			}
			table, err := s.findTable(routing.ResolveTableName(s.table))
			if err != nil {
				return err
			}
			var response *keelsonv1.SplitPartitionResponse
			if err := s.waitUntil(func() (waitState, error) {
				response, err = invokeSplitMethod(s, s.admin.SplitPartition,
					&keelsonv1.SplitPartitionRequest{Table: table.Name, TableId: table.Id, Partition: index})
				state := waitState{
					done: response.GetComplete(), description: "Split partitions", totalCount: 1, interruption: splitInterruption, isLongPoll: true,
				}
				if response.GetBlocker() != "" {
					state.blockers = []string{response.Blocker}
				}
				return state, err
			}); err != nil {
				return err
			}
			return s.printResult(response, "Split partition %d of table %q into %d and %d",
				index, table.Name, response.Children[0], response.Children[1])
		}),
	}
}

func newTableSplitCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:               "split NAME",
		Short:             "Split the partitions with the most hashes until the table has a number of them",
		Example:           "  keelson table split shipments --partitions 256",
		Args:              requireArguments,
		ValidArgsFunction: connection.completeNames(listTableNames),
	}
	partitionCount := command.Flags().Uint32("partitions", 0, "the partition count to reach; partitions cannot be merged again")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		if *partitionCount == 0 {
			return newUsageError("--partitions is required, and must be at least 1")
		}
		table, err := s.findTable(arguments[0])
		if err != nil {
			return err
		}
		var response *keelsonv1.SplitTableResponse
		if err := s.waitUntil(func() (waitState, error) {
			response, err = invokeSplitMethod(s, s.admin.SplitTable,
				&keelsonv1.SplitTableRequest{Table: table.Name, TableId: table.Id, PartitionCount: *partitionCount})
			return waitState{
				done: response.GetComplete(), description: "Partitions", blockers: response.GetBlockers(), interruption: splitInterruption,
				doneCount: int(response.GetTable().GetPartitionCount()), totalCount: int(*partitionCount), isLongPoll: true,
			}, err
		}); err != nil {
			return err
		}
		return s.printResult(response, "Table %q has %d partitions", table.Name, response.Table.GetPartitionCount())
	})
	return command
}

// getMapIndex returns the index of the partition at position in partitionMap.
func getMapIndex(partitionMap *keelsonv1.GetPartitionMapResponse, position int) uint32 {
	if len(partitionMap.Indexes) == 0 {
		return uint32(position)
	}
	return partitionMap.Indexes[position]
}
