package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

var errOldLeader = &client.Error{Code: client.ErrConditionFailed, Message: fmt.Sprintf(
	"cluster version %d needs the new release on every running server, but the manager leader has an earlier one", id.NewestClusterVersion)}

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
		if version := id.ClusterVersion(status.ClusterVersion); version != 0 && version < id.NewestClusterVersion && status.FinalizationToken == 0 {
			return nil, errOldLeader
		}
		response, err := s.admin.FinalizeUpgrade(ctx, &keelsonv1.FinalizeUpgradeRequest{FinalizationToken: status.FinalizationToken})
		switch {
		case err != nil:
			return nil, err
		case response.IsTokenOutdated:
		case id.ClusterVersion(response.ClusterVersion) < id.NewestClusterVersion:
			return nil, errOldLeader // The leader has changed since the status.
		default:
			return response, nil
		}
	}
}
