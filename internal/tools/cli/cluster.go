package cli

import "github.com/spf13/cobra"

func newClusterCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("cluster", "Create or recover the cluster, finalize its upgrades and correct its time", newClusterInitCommand(connection),
		newClusterRecoverCommand(connection), newFinalizeUpgradeCommand(connection), newAcceptTimeCommand(connection))
}
