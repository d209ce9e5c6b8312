package cli

import (
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newClusterInitCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Create a new cluster on empty manager members",
		Long: `Create a new cluster on empty manager members. Start all members and at least one node first.
It changes nothing if the members already hold a cluster, and is refused if a running node belongs to one.

Run it once, by hand. Do not put it into a unit, a manifest or a start script: after the loss of some
disks, it would create an empty cluster beside the unreachable nodes that hold the data.`,
		Example: "  keelson cluster init --endpoints 10.0.1.10:7410",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			response, err := invokeMethod(s, s.admin.InitCluster, &keelsonv1.InitClusterRequest{})
			if err != nil {
				return err
			}
			return s.printResult(response, "Cluster %s is initialized. "+
				"Add --cluster-id %[1]s to every server, so that emptied manager members never create a second cluster.", response.ClusterId)
		}),
	}
}
