package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newNodeCommand(connection *connectionFlags) *cobra.Command {
	command := newNodeServerCommand(connection)
	command.AddCommand(newNodeListCommand(connection), newNodeDrainCommand(connection), newNodeUndrainCommand(connection),
		newNodeRemoveCommand(connection), newNodeUpgradeCommand(connection))
	return command
}

func newNodeListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the nodes", Example: "  keelson node list", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			response, err := invokeMethod(s, s.admin.ListNodes, &keelsonv1.ListNodesRequest{})
			if err != nil {
				return err
			}
			rows := [][]any{{"NAME", "RACK", "ADDRESS", "STATE", "REPLICAS", "PRIMARIES", "USED", "DISK", "VERSION"}}
			for _, node := range response.Nodes {
				rows = append(rows, []any{node.Name, formatRack(node.Zone, node.Rack), node.Address, formatNodeState(node), node.ReplicaCount,
					node.PrimaryCount, humanize.IBytes(node.UsedBytes), formatDiskUsage(node), node.SoftwareVersion})
			}
			return s.printTable(response, rows)
		}),
	}
}

// formatRack puts the zone, if there is one, before the rack.
func formatRack(zone, rack string) string {
	if zone == "" {
		return rack
	}
	return zone + "/" + rack
}

// formatDiskUsage describes the node's file system, such as "40% of 2.0 TiB".
func formatDiskUsage(node *keelsonv1.NodeInfo) string {
	if node.DiskTotalBytes == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f%% of %s", 100-100*float64(node.DiskFreeBytes)/float64(node.DiskTotalBytes),
		humanize.IBytes(node.DiskTotalBytes))
}

func formatNodeState(node *keelsonv1.NodeInfo) string {
	state := node.State
	if node.DownSeconds > 0 {
		state += " for " + formatSeconds(node.DownSeconds)
	}
	if node.Drained {
		state += ", drained"
	} else if node.Draining {
		state += ", draining"
	}
	if node.DiskFull {
		state += ", disk full"
	}
	if node.WeightReason != "" {
		state += fmt.Sprintf(", weight %g (%s)", node.PrimaryWeight, node.WeightReason)
	}
	return state
}

func newNodeDrainCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Move a node's primaries and replicas to other nodes",
		Long: `Move a node's primaries and replicas to other nodes. A drain that would break a quorum waits and says why.
It continues if this command is interrupted; "keelson node undrain" ends it.`,
		Example: `  keelson node drain node-3
  keelson node drain node-3 --keep-replicas`,
		Args:              requireArguments,
		ValidArgsFunction: connection.completeNames(listNodeNames),
	}
	request := &keelsonv1.DrainNodeRequest{}
	command.Flags().BoolVar(&request.KeepReplicas, "keep-replicas", false, "move only the primaries and the partitions with one replica, for a restart")
	wait := addWaitFlag(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request.Node = arguments[0]
		response, err := s.drainNode(request, *wait)
		if err != nil {
			return err
		}
		if !response.Complete {
			return s.printResult(response, "Draining %s: %d replicas and %d primaries left. %s",
				request.Node, response.ReplicaCount, response.PrimaryCount, strings.Join(response.Blockers, " "))
		}
		return s.printResult(response, "Drained %s", request.Node)
	})
	return command
}

func (s *commandSession) drainNode(request *keelsonv1.DrainNodeRequest, wait bool) (*keelsonv1.DrainNodeResponse, error) {
	var response *keelsonv1.DrainNodeResponse
	totalCount := 0
	err := s.waitUntil(func() (waitState, error) {
		var err error
		response, err = invokeMethod(s, s.admin.DrainNode, request)
		if err != nil {
			return waitState{}, err
		}
		request.PollOnly = true
		pendingCount := int(response.ReplicaCount)
		if request.KeepReplicas {
			pendingCount = int(response.PrimaryCount)
		}
		totalCount = max(totalCount, pendingCount)
		return waitState{
			done: response.Complete || !wait, description: "Draining " + request.Node, blockers: response.Blockers,
			doneCount: totalCount - pendingCount, totalCount: totalCount,
		}, nil
	})
	return response, err
}

func newNodeUndrainCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:               "undrain NAME",
		Short:             "Let a drained node take replicas and primaries again",
		Example:           "  keelson node undrain node-3",
		Args:              requireArguments,
		ValidArgsFunction: connection.completeNames(listNodeNames),
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			response, err := invokeMethod(s, s.admin.UndrainNode, &keelsonv1.UndrainNodeRequest{Node: arguments[0]})
			if err != nil {
				return err
			}
			return s.printResult(response, "Undrained %s", arguments[0])
		}),
	}
}

func newNodeRemoveCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:               "remove NAME...",
		Short:             "Remove drained or dead nodes permanently",
		Long:              "Remove drained or dead nodes permanently. The replicas of a dead node are replaced at once.",
		Example:           "  keelson node remove node-3",
		Args:              requireArguments,
		ValidArgsFunction: connection.completeNames(listNodeNames),
	}
	force := command.Flags().Bool("force", false, "remove a dead node even if a partition needs it for a quorum, or waits for writes that only it may hold")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, names []string) error {
		if err := confirm(fmt.Sprintf("This removes %s. The data on a removed node is never used again.", strings.Join(names, ", "))); err != nil {
			return err
		}
		var warnings []string
		for index, name := range names {
			response, err := invokeMethod(s, s.admin.RemoveNode, &keelsonv1.RemoveNodeRequest{Node: name, Force: *force})
			if err != nil {
				if index > 0 {
					err = fmt.Errorf("removed only %s: %w", strings.Join(names[:index], ", "), err)
				}
				return err
			}
			if response.Warning != "" {
				warnings = append(warnings, response.Warning)
				s.command.PrintErrln(response.Warning)
			}
		}
		return s.printResult(&keelsonv1.RemoveNodeResponse{Warning: strings.Join(warnings, " ")}, "Removed %s", strings.Join(names, ", "))
	})
	return command
}
