package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func addHistoryRetentionFlag(flags *pflag.FlagSet, settings *keelsonv1.TableSettings) {
	const usage = "new steps stay in their workflow's history for this `duration`, such as 30d; 0 records none (a new table has 7d)"
	flags.Func("history-retention", usage, func(text string) error {
		retention, err := model.ParseDuration(text)
		if err != nil {
			return errors.New("expected a duration such as 30d or 12h, or 0")
		}
		settings.HistoryRetention = durationpb.New(time.Duration(retention))
		return nil
	})
}

func newWorkflowHistoryCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "history TYPE ID",
		Short: "List a workflow's steps with their causes and effects, oldest first",
		Example: `  keelson workflow history shipment shipment-42
  keelson workflow history shipment shipment-42 --limit 0 --json`,
		Args: requireArguments,
	}
	request := &keelsonv1.GetHistoryRequest{Reverse: true}
	limit := command.Flags().Uint32("limit", 10_000, "list only this many of the latest steps (0: all)")
	command.Flags().StringVar(&request.PageToken, "page-token", "", "list the steps before those of the --json result with this next_page_token")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request.Table, request.Type, request.Id = s.table, arguments[0], arguments[1]
		history, err := s.readLatestSteps(request, *limit)
		if err != nil {
			return err
		}
		if !s.json && !history.IsRecording {
			fmt.Fprintf(command.ErrOrStderr(), "Table %q records no history; see `keelson table set --history-retention`.\n", s.table)
		}
		if !s.json && history.NextPageToken != "" {
			fmt.Fprintf(command.ErrOrStderr(), "The list has only the latest %d steps; --limit 0 lists all.\n", *limit)
		}
		rows := [][]any{{"STEP", "TIME", "METHOD", "CAUSE", "RESULTS", "INPUT"}}
		for _, step := range history.Steps {
			rows = append(rows, []any{
				step.StepNumber, step.Time.AsTime().Format("2006-01-02T15:04:05.000Z07:00"), step.Method, formatStepCause(step),
				formatStepResults(step), formatStepInput(step),
			})
		}
		return s.printTable(history, rows)
	})
	return command
}

// readLatestSteps joins pages until they have limit steps, or all pages if limit is 0, and returns the steps oldest first. It
// modifies request.
func (s *commandSession) readLatestSteps(request *keelsonv1.GetHistoryRequest, limit uint32) (*keelsonv1.GetHistoryResponse, error) {
	const maxPageSteps = 1000
	history := &keelsonv1.GetHistoryResponse{}
	for more := true; more; more = request.PageToken != "" && getPageSize(limit, len(history.Steps)) > 0 {
		request.Limit = min(getPageSize(limit, len(history.Steps)), maxPageSteps)
		page, err := invokeMethod(s, s.client.GetWorkflowHistory, request)
		if err != nil {
			return nil, err
		}
		page.Steps, request.PageToken = append(history.Steps, page.Steps...), page.NextPageToken
		history = page
	}
	slices.Reverse(history.Steps)
	return history, nil
}

func formatStepCause(step *keelsonv1.HistoryStep) string {
	cause := formatEnum(step.Cause, "STEP_CAUSE_")
	switch {
	case step.Reply != nil:
		return formatReply(step.Reply)
	case step.SenderId != "":
		return fmt.Sprintf("%s from %s/%s", cause, step.SenderType, step.SenderId)
	default:
		return strings.TrimSpace(cause + " " + step.RequestId + step.TimerName)
	}
}

func formatStepResults(step *keelsonv1.HistoryStep) string {
	var results []string
	for _, effect := range step.Effects {
		text := effect.Sink + " " + effect.IdempotencyKey
		if effect.Sink == "" {
			text = fmt.Sprintf("%s to %s/%s", effect.Method, effect.WorkflowType, effect.WorkflowId)
		}
		if effect.IsRequest {
			text = "request " + text
		}
		results = append(results, text)
	}
	for _, name := range step.TimerNames {
		results = append(results, "timer "+name)
	}
	// One wide cell would widen every row.
	const maxShownResults = 3
	if count := len(results); count > maxShownResults {
		results = append(results[:maxShownResults], fmt.Sprintf("%d more in --json", count-maxShownResults))
	}
	if step.Completes {
		results = append(results, "completed")
	} else if step.Deletes {
		results = append(results, "deleted")
	}
	return strings.Join(results, ", ")
}

func formatStepInput(step *keelsonv1.HistoryStep) string {
	if int(step.InputBytes) > len(step.Input) {
		return fmt.Sprintf("%s... (%d bytes)", step.Input, step.InputBytes)
	}
	return string(step.Input)
}
