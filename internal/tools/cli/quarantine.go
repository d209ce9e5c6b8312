package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newQuarantineCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("quarantine", "List and delete data that nodes have set aside",
		newQuarantineListCommand(connection), newQuarantineDeleteCommand(connection))
}

func newQuarantineListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the quarantined replicas, stores and files",
		Long: `List the quarantined replicas, stores and files. A store has one row for each of its partitions.
"keelson partition force-recover INDEX --source ID" restarts a partition from a consistent copy.`,
		Example: "  keelson quarantine list",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			response, err := invokeMethod(s, s.admin.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
			if err != nil {
				return err
			}
			rows := [][]any{{"ID", "PARTITION", "CONSISTENT", "LAST INDEX", "SIZE", "REASON"}}
			for _, entry := range response.Entries {
				rows = append(rows, formatQuarantineEntry(entry))
			}
			if len(response.UnconfirmedNodes) > 0 {
				rows = append(rows, nil, []any{"Nodes that did not answer, whose rows may be missing or out of date: " + strings.Join(response.UnconfirmedNodes, ", ")})
			}
			return s.printTable(response, rows)
		}),
	}
}

func formatQuarantineEntry(entry *keelsonv1.QuarantineInfo) []any {
	reason := entry.Reason
	if entry.BlocksRepair {
		reason += "; it blocks a repair"
	}
	if entry.Table == "" {
		return []any{entry.Id, "-", "-", "-", humanize.IBytes(entry.SizeBytes), reason}
	}
	var lastIndex any = entry.LastIndex
	if entry.LastIndex == 0 {
		lastIndex = "unknown"
	}
	return []any{entry.Id, fmt.Sprintf("%s/%d", entry.Table, entry.Partition), entry.Consistent, lastIndex, humanize.IBytes(entry.SizeBytes), reason}
}

func newQuarantineDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete ID",
		Short:   "Delete quarantined data for good; the ID of a store covers all its partitions",
		Example: "  keelson quarantine delete node-3:replica-49d4a61c07000011",
		Args:    requireArguments,
	}
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		if err := confirm(fmt.Sprintf("%s may hold the only copy of acknowledged writes. Its deletion cannot be undone.", arguments[0])); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.admin.DeleteQuarantine, &keelsonv1.DeleteQuarantineRequest{Id: arguments[0]})
		if err != nil {
			return err
		}
		return s.printResult(response, "Deleted %s", arguments[0])
	})
	return command
}

// startRecovery repeats a confirmed request while the node reads its source from a quarantined store.
func (s *commandSession) startRecovery(request *keelsonv1.ForceRecoverRequest) (response *keelsonv1.ForceRecoverResponse, err error) {
	err = s.waitUntil(func() (waitState, error) {
		response, err = invokeMethod(s, s.admin.ForceRecover, request)
		if err != nil {
			return waitState{}, err
		}
		return waitState{
			done: !response.Importing, description: "Imported partitions", totalCount: 1,
			blockers: []string{"the node reads the partition from its quarantined store; `keelson status` shows a failure to do so"},
		}, nil
	})
	return response, err
}
