package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newSuffixCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("suffix", "List, read and delete the log entries that failovers have discarded",
		newSuffixListCommand(connection), newSuffixReadCommand(connection), newSuffixDeleteCommand(connection))
}

func newSuffixListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the saved log suffixes",
		Long: `List the saved log suffixes. A voter saves the end of its log if a failover continued without it after a crash.
Those writes were not acknowledged, unless another voter's disk was rolled back.`,
		Example: "  keelson suffix list",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			list, err := s.listSuffixes()
			if err != nil {
				return err
			}
			rows := [][]any{{"ID", "PARTITION", "ENTRIES", "SIZE", "SAVED"}}
			for _, info := range list.Suffixes {
				rows = append(rows, []any{
					info.Id, fmt.Sprintf("%s/%d", cmp.Or(info.Table, "(dropped)"), info.Partition), info.LastIndex - info.FirstIndex + 1,
					humanize.IBytes(info.SizeBytes), time.UnixMicro(info.SaveTimeUs).UTC().Format(time.RFC3339),
				})
			}
			if len(list.UnconfirmedNodes) > 0 {
				rows = append(rows, nil, []any{"Nodes that did not answer, whose rows are missing: " + strings.Join(list.UnconfirmedNodes, ", ")})
			}
			return s.printTable(list, rows)
		}),
	}
}

// listSuffixes joins all pages.
func (s *commandSession) listSuffixes() (*keelsonv1.ListSuffixesResponse, error) {
	list := &keelsonv1.ListSuffixesResponse{}
	for request := (&keelsonv1.ListSuffixesRequest{}); ; {
		page, err := invokeMethod(s, s.admin.ListSuffixes, request)
		if err != nil {
			return nil, err
		}
		list.Suffixes = append(list.Suffixes, page.Suffixes...)
		list.UnconfirmedNodes = slices.Compact(slices.Sorted(slices.Values(append(list.UnconfirmedNodes, page.UnconfirmedNodes...))))
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return list, nil
		}
	}
}

func newSuffixReadCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "read ID",
		Short: "Print the changes in a saved log suffix",
		Long: `Print the changes in a saved log suffix. The changes with one index were atomic. Rows other than items, such as
those of workflows and request IDs, are shown with their storage keys, and with their values only for --json.`,
		Example: "  keelson suffix read node-3:49d4a61c07000011-4e1f20c0000002-18-19",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			suffix := &keelsonv1.GetSuffixResponse{}
			for request := (&keelsonv1.GetSuffixRequest{Id: arguments[0]}); ; {
				page, err := invokeMethod(s, s.admin.GetSuffix, request)
				if err != nil {
					return err
				}
				suffix.Changes = append(suffix.Changes, page.Changes...)
				if request.StartIndex = page.NextIndex; request.StartIndex == 0 {
					break
				}
			}
			rows := [][]any{{"INDEX", "OPERATION", "PARTITION KEY", "SORT KEY", "VALUE"}}
			for _, change := range suffix.Changes {
				if len(change.StorageKey) > 0 {
					rows = append(rows, []any{change.Index, change.Operation, "-", "-", fmt.Sprintf("(storage key %x)", change.StorageKey)})
				} else {
					rows = append(rows, []any{change.Index, change.Operation, change.PartitionKey, change.SortKey, string(change.Value)})
				}
			}
			return s.printTable(suffix, rows)
		}),
	}
}

func newSuffixDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete ID",
		Short:   "Delete a saved log suffix for good",
		Example: "  keelson suffix delete node-3:49d4a61c07000011-4e1f20c0000002-18-19",
		Args:    requireArguments,
	}
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		if err := confirm(fmt.Sprintf("If a disk was rolled back, %s may hold the only copy of acknowledged writes.", arguments[0])); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.admin.DeleteSuffix, &keelsonv1.DeleteSuffixRequest{Id: arguments[0]})
		if err != nil {
			return err
		}
		return s.printResult(response, "Deleted %s", arguments[0])
	})
	return command
}
