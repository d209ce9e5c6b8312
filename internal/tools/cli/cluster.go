package cli

import "github.com/spf13/cobra"

func newClusterCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("cluster", "Create the cluster, and finalize its upgrades", newClusterInitCommand(connection),
		newFinalizeUpgradeCommand(connection))
}
