package cli

import (
	"time"

	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newAcceptTimeCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "accept-time",
		Short:   "Set the cluster's time to the median of the nodes' clocks now",
		Long:    "Set the cluster's time to the median of the nodes' clocks now. Use it when `keelson status` says that the time waits, and the clocks are right.",
		Example: "  keelson cluster accept-time",
		Args:    requireArguments,
	}
	request := &keelsonv1.AcceptTimeRequest{}
	command.Flags().BoolVar(&request.Settle, "settle", false, "also delete expired items by that time now, instead of in an hour")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		effect := "Timers that are due by the nodes' clocks fire at once."
		if request.Settle {
			effect += " Items and workflows that have expired by those clocks are deleted for good."
		}
		if err := confirm(effect + " `keelson status` shows the size of the step."); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.admin.AcceptTime, request)
		if err != nil {
			return err
		}
		step := time.Duration(response.StepSeconds * float64(time.Second))
		return s.printResult(response, "The cluster's time moved by %v", step.Round(time.Millisecond))
	})
	return command
}
