package cli

import (
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newPauseWorkflowsCommand(connection *connectionFlags, isPaused bool) *cobra.Command {
	name, summary, result := "resume-workflows", "Release a table's timers, messages, residents and effects", "Resumed"
	if isPaused {
		name, summary, result = "pause-workflows", "Hold a table's timers, messages, residents and effects; calls still run", "Paused"
	}
	command := &cobra.Command{
		Use: name + " NAME", Short: summary, Example: "  keelson table " + name + " shipments", Args: requireArguments,
		ValidArgsFunction: connection.completeNames(listTableNames),
	}
	mustWait := addWaitFlag(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		response, err := s.updateTable(&keelsonv1.UpdateTableRequest{
			Table: arguments[0], Settings: &keelsonv1.TableSettings{WorkflowsPaused: isPaused}, Fields: []string{"workflows_paused"},
		}, *mustWait)
		if err != nil {
			return err
		}
		return s.printResult(response, "%s the workflows of table %q", result, arguments[0])
	})
	return command
}
