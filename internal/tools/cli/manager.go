package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newManagerCommand(connection *connectionFlags) *cobra.Command {
	command := newManagerServerCommand(connection)
	command.AddCommand(newManagerListCommand(connection), newManagerAddCommand(connection), newManagerRemoveCommand(connection),
		newManagerRebuildCommand(connection))
	return command
}

func newManagerListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the manager's members", Example: "  keelson manager list", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			response, err := invokeMethod(s, s.admin.ListManagers, &keelsonv1.ListManagersRequest{})
			if err != nil {
				return err
			}
			rows := [][]any{{"ADDRESS", "MEMBER ID", "ROLE", "REACHABLE", "ZONE"}}
			for _, member := range response.Managers {
				role := "follower"
				if member.Leader {
					role = "leader"
				} else if !member.Voter {
					role = "learner"
				}
				rows = append(rows, []any{member.Address, member.MemberId, role, member.Reachable, member.Zone})
			}
			return s.printTable(response, rows)
		}),
	}
}

func newManagerAddCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "add ADDRESS",
		Short:   "Add a member to the manager",
		Example: "  keelson manager add 10.0.4.10:7400",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			response, err := invokeMethod(s, s.admin.AddManager, &keelsonv1.AddManagerRequest{Address: arguments[0]})
			if err != nil {
				return err
			}
			return s.printResult(response, "Added manager member %s", arguments[0])
		}),
	}
}

func newManagerRemoveCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "remove ADDRESS",
		Short:   "Remove a member from the manager",
		Example: "  keelson manager remove 10.0.1.10:7400",
		Args:    requireArguments,
	}
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		if err := confirm("This removes manager member " + arguments[0] + "."); err != nil {
			return err
		}
		members, err := invokeMethod(s, s.admin.ListManagers, &keelsonv1.ListManagersRequest{})
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(members.Managers, func(member *keelsonv1.ManagerInfo) bool { return member.Address == arguments[0] }) {
			return fmt.Errorf("%w: the manager has no member %q", client.ErrNotFound, arguments[0])
		}
		response, err := invokeMethod(s, s.admin.RemoveManager, &keelsonv1.RemoveManagerRequest{Address: arguments[0]})
		if err != nil {
			return err
		}
		return s.printResult(response, "Removed manager member %s", arguments[0])
	})
	return command
}
