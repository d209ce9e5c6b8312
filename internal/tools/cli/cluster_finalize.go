package cli

import (
	"context"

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
		response, err := invokeMethod(s, s.finalizeUpgrade, &keelsonv1.GetStatusRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, "The cluster has version %d", response.ClusterVersion)
	})
	return command
}

// finalizeUpgrade takes a new token whenever its own has expired.
func (s *commandSession) finalizeUpgrade(ctx context.Context, request *keelsonv1.GetStatusRequest) (*keelsonv1.FinalizeUpgradeResponse, error) {
	for {
		status, err := s.admin.GetStatus(ctx, request)
		if err != nil {
			return nil, err
		}
		response, err := s.admin.FinalizeUpgrade(ctx, &keelsonv1.FinalizeUpgradeRequest{FinalizationToken: status.FinalizationToken})
		if !response.GetIsTokenOutdated() {
			return response, err
		}
	}
}
