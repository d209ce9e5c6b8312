package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// formatArrivalTime takes nil for a message that has arrived while its node lacked the cluster's time.
func formatArrivalTime(arrival *timestamppb.Timestamp) string {
	if arrival == nil {
		return "an unknown time"
	}
	return arrival.AsTime().Format(time.RFC3339)
}

func formatDeadLetters(workflow *keelsonv1.DescribeResponse) [][]any {
	rows := [][]any{{"Dead letters", workflow.DeadLetterCount}}
	for _, letter := range workflow.DeadLetters {
		text := letter.Method + " at " + formatArrivalTime(letter.Time)
		if letter.Reply != nil {
			text += ", " + formatReply(letter.Reply)
		}
		rows = append(rows, []any{"  " + letter.Id, fmt.Sprintf("%s: %s", text, letter.Input)})
	}
	return rows
}

func newDeleteDeadLettersCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete-dead-letters TYPE ID LETTER_ID...",
		Short:   "Delete dead letters that `workflow describe` lists",
		Example: "  keelson workflow delete-dead-letters shipment shipment-42 690000000000000001 --yes",
		Args:    requireArguments,
	}
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request := &keelsonv1.DeleteDeadLettersRequest{Table: s.table, Type: arguments[0], Id: arguments[1], DeadLetterIds: arguments[2:]}
		subject := fmt.Sprintf("%d dead letters of %s workflow %q", len(request.DeadLetterIds), request.Type, request.Id)
		if err := confirm("This deletes " + subject + "."); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.client.DeleteDeadLetters, request)
		if err != nil {
			return err
		}
		return s.printResult(response, "Deleted %s", subject)
	})
	return command
}
