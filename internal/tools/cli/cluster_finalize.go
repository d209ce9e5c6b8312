package cli

import (
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newFinalizeUpgradeCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "finalize-upgrade",
		Short:   "Raise the cluster version, once every server runs this release",
		Example: "  keelson cluster finalize-upgrade",
		Args:    requireArguments,
	}
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		if err := confirm("This starts to write the new formats. No earlier release can be installed afterwards."); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.admin.FinalizeUpgrade, &keelsonv1.FinalizeUpgradeRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, "The cluster has version %d", response.ClusterVersion)
	})
	return command
}
