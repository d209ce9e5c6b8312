package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newDiscardLostCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "discard-lost INDEX",
		Short: "Delete the key ranges of a partition that are damaged on every replica, so that they can be written again",
		Example: `  keelson partition discard-lost 17 --dry-run
  keelson partition discard-lost 17
  keelson partition discard-lost 17 --keep-items-of node-3`,
		Args: requireArguments,
	}
	dryRun := command.Flags().Bool("dry-run", false, "only list the ranges")
	keepItemsNode := command.Flags().String("keep-items-of", "", "keep the possibly outdated items that `NODE`, which must be the primary, still has in the ranges")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		index, err := parseCount("INDEX", arguments[0])
		if err != nil {
			return err
		}
		request := &keelsonv1.DiscardLostRangesRequest{Table: s.table, Partition: index, KeepItemsNode: *keepItemsNode}
		response, err := invokeMethod(s, s.admin.DiscardLostRanges, request)
		if err != nil {
			return err
		}
		if *dryRun || len(response.Ranges) == 0 {
			return s.printResult(response, "%s", formatLostRanges(index, response))
		}
		if err := confirm(formatLostRanges(index, response)); err != nil {
			return err
		}
		if response.RangesDigest != "" {
			response.Ranges = nil
		}
		request.Confirm, request.ExpectedPlan = true, response
		response, err = invokeMethod(s, s.admin.DiscardLostRanges, request)
		if err != nil {
			return err
		}
		return s.printResult(response, "%s", formatLostRanges(index, response))
	})
	return command
}

func formatLostRanges(index uint32, response *keelsonv1.DiscardLostRangesResponse) string {
	ranges := strings.Join(response.Ranges, ", ")
	switch {
	case ranges == "":
		return fmt.Sprintf("No key range of partition %d is damaged on every replica.", index)
	case response.Discarded:
		return fmt.Sprintf("Gave up these key ranges of partition %d: %s.", index, ranges)
	default:
		return fmt.Sprintf("These key ranges of partition %d are damaged on every replica: %s. %s", index, ranges, response.Warning)
	}
}
