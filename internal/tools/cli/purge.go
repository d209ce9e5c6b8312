package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newPurgeCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "purge PARTITION_KEY",
		Short: "Erase the items, workflows and stored replies of a partition key",
		Long: "Erase the items, workflows and stored replies of a partition key. The bytes leave each node's disk " +
			"within 6 minutes plus its --erasure-delay. Backups keep them until they expire, and exports keep them.",
		Example: "  keelson purge customer-17 --yes",
		Args:    requireArguments,
	}
	requestID := addRequestIDFlag(command)
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request := &keelsonv1.PurgeRequest{Table: s.table, PartitionKey: arguments[0], RequestId: *requestID}
		err := confirm(fmt.Sprintf("This erases all items and workflows of the key %q, with their timers, messages and undelivered effects.",
			request.PartitionKey))
		if err != nil {
			return err
		}
		response, err := invokeMethod(s, s.client.Purge, request)
		if err != nil {
			return err
		}
		return s.printResult(response, "Purged %q. Workflows: %d. Undelivered effects: %d",
			request.PartitionKey, response.WorkflowCount, response.UndeliveredEffectCount)
	})
	return command
}
