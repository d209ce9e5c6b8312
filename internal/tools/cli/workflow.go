package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const workflowStatusPrefix = "WORKFLOW_STATUS_"

func newWorkflowCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("workflow", "Call and inspect workflows",
		newWorkflowCallCommand(connection), newWorkflowSendCommand(connection), newWorkflowDescribeCommand(connection),
		newWorkflowListCommand(connection), newWorkflowRetryCommand(connection), newWorkflowCancelCommand(connection),
		newWorkflowHistoryCommand(connection), newDeleteDeadLettersCommand(connection))
}

// addMetadataFlag returns the map that the flag fills. A value may have commas, as that of a tracestate does.
func addMetadataFlag(command *cobra.Command) map[string]string {
	metadata := map[string]string{}
	command.Flags().Func("metadata", "`KEY=VALUE` for the handler, its messages and its effects, such as a traceparent; repeatable", func(entry string) error {
		key, value, hasValue := strings.Cut(entry, "=")
		if !hasValue {
			return errors.New("expected KEY=VALUE")
		}
		metadata[key] = value
		return nil
	})
	return metadata
}

func newWorkflowCallCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "call TYPE ID METHOD [INPUT]",
		Short: "Run one step and print its output",
		Example: `  keelson workflow call shipment shipment-42 charge '{"cents": 500}' --request-id order-9
  keelson workflow call shipment shipment-42 get`,
		Args: requireArguments,
	}
	readInput := addPayloadFlag(command, "INPUT", false)
	requestID, metadata := addRequestIDFlag(command), addMetadataFlag(command)
	isReadOnly := command.Flags().Bool("read-only", false, "store nothing, and fail if the step changes anything")
	requiresExisting := command.Flags().Bool("require-existing", false, "fail if the workflow does not exist")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		input, err := readInput(arguments[3:])
		if err != nil {
			return err
		}
		reply, err := s.executeRequest(&wire.Request{Call: &keelsonv1.CallRequest{
			Table: s.table, Type: arguments[0], Id: arguments[1], Method: arguments[2], Input: input, RequestId: *requestID,
			ReadOnly: *isReadOnly, RequireExisting: *requiresExisting, Metadata: metadata,
		}})
		if err != nil {
			return err
		}
		if s.json {
			return s.printMessage(reply.Call)
		}
		return s.printValue(reply.Call.GetOutput())
	})
	return command
}

func newWorkflowSendCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "send TYPE ID METHOD [INPUT]",
		Short:   "Store a message in a workflow's inbox",
		Example: `  keelson workflow send shipment shipment-42 charge '{"cents": 500}' --delay 10m`,
		Args:    requireArguments,
	}
	readInput := addPayloadFlag(command, "INPUT", false)
	requestID, metadata := addRequestIDFlag(command), addMetadataFlag(command)
	delay := command.Flags().Duration("delay", 0, "deliver the message after this time")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		input, err := readInput(arguments[3:])
		if err != nil {
			return err
		}
		_, err = s.executeRequest(&wire.Request{Send: &keelsonv1.SendRequest{
			Table: s.table, Type: arguments[0], Id: arguments[1], Method: arguments[2], Input: input, RequestId: *requestID,
			Delay: durationpb.New(*delay), Metadata: metadata,
		}})
		if err != nil {
			return err
		}
		return s.printResult(&keelsonv1.SendResponse{}, "OK")
	})
	return command
}

func newWorkflowDescribeCommand(connection *connectionFlags) *cobra.Command {
	request := &keelsonv1.DescribeRequest{}
	command := &cobra.Command{
		Use:     "describe TYPE ID",
		Short:   "Show a workflow's activation, inbox, timers, requests, undelivered effects, dead letters and last error",
		Example: "  keelson workflow describe shipment shipment-42",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			request.Table = s.table
			request.Type = arguments[0]
			request.Id = arguments[1]
			workflow, err := invokeMethod(s, s.client.DescribeWorkflow, request)
			if err != nil {
				return err
			}
			status := formatEnum(workflow.Status, workflowStatusPrefix)
			if workflow.Paused {
				status += ", paused until `keelson table resume-workflows " + s.table + "`"
			}
			rows := [][]any{
				{"Status", status},
				{"Activation number", workflow.ActivationNumber},
				{"Worker", cmp.Or(workflow.Worker, "none")},
				{"Running method", cmp.Or(workflow.RunningMethod, "none")},
				{"Resident", workflow.Resident},
				{"Steps", workflow.StepCount},
				{"State", string(workflow.State)},
				{"Inbox", workflow.InboxCount},
			}
			for _, message := range workflow.InboxMessages {
				rows = append(rows, []any{"  " + message.Method, "received " + formatArrivalTime(message.Time)})
			}
			rows = append(rows, []any{"Timers", workflow.TimerCount})
			for _, timer := range workflow.Timers {
				rows = append(rows, []any{"  " + cmp.Or(timer.TimerName, "delayed message"), timer.Method + " at " + timer.Time.AsTime().Format(time.RFC3339)})
			}
			rows = append(rows, formatRequests(workflow)...)
			rows = append(rows, []any{"Undelivered effects", workflow.UndeliveredEffectCount})
			for _, outbox := range workflow.Outboxes {
				rows = append(rows, []any{"  " + cmp.Or(outbox.Sink, outbox.WorkflowType+"/"+outbox.WorkflowId),
					fmt.Sprintf("%d effects, %d failures %s", outbox.EffectCount, outbox.FailureCount, outbox.LastError)})
			}
			rows = append(rows, formatDeadLetters(workflow)...)
			rows = append(rows, []any{"Failures", workflow.FailureCount}, []any{"Last error", cmp.Or(workflow.LastError, "none")})
			return s.printTable(workflow, rows)
		}),
	}
	command.Flags().StringVar(&request.AfterDeadLetterId, "after-dead-letter", "", "list the dead letters that follow the one with this ID")
	return command
}

func newWorkflowListCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "list [TYPE]",
		Short: "List the workflows of a table",
		Example: `  keelson workflow list
  keelson workflow list --stuck
  keelson workflow list shipment --status parked --limit 0`,
		Args: requireArguments,
	}
	request := &keelsonv1.ListRequest{}
	statusNames := []string{"running", "parked", "completed", "cancelled", "deleted"}
	status := command.Flags().String("status", "", "list only this status: "+strings.Join(statusNames, ", "))
	registerChoices(command, "status", statusNames...)
	command.Flags().BoolVar(&request.Stuck, "stuck", false, "list only workflows that are parked, lack a worker, or have failing effects or dead letters")
	limit := command.Flags().Uint32("limit", 1000, "maximum number of workflows (0: all)")
	command.Flags().StringVar(&request.PageToken, "page-token", "", "continue after the next_page_token of an earlier --json result")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request.Table = s.table
		request.Type = getArgument(arguments, 0)
		request.Status = keelsonv1.WorkflowStatus(keelsonv1.WorkflowStatus_value[workflowStatusPrefix+strings.ToUpper(*status)])
		if *status != "" && request.Status == keelsonv1.WorkflowStatus_WORKFLOW_STATUS_UNSPECIFIED {
			return newUsageError("--status %q is not one of %s", *status, strings.Join(statusNames, ", "))
		}
		result, err := s.listWorkflows(request, *limit)
		if err != nil {
			return err
		}
		rows := [][]any{{"TYPE", "ID", "STATUS"}}
		if request.Stuck {
			rows[0] = append(rows[0], "REASON")
		}
		for _, workflow := range result.Workflows {
			row := []any{workflow.Type, workflow.Id, formatEnum(workflow.Status, workflowStatusPrefix), formatStuckReason(workflow)}
			rows = append(rows, row[:len(rows[0])])
		}
		if result.NextPageToken != "" && !s.json {
			fmt.Fprintf(command.ErrOrStderr(), "The list ends at --limit %d; --limit 0 lists all workflows.\n", *limit)
		}
		if len(result.Workflows) == 0 && !s.json {
			fmt.Fprintf(command.ErrOrStderr(), "Table %q has no such workflow; --table selects another table.\n", s.table)
		}
		return s.printTable(result, rows)
	})
	return command
}

// listWorkflows joins pages until they have limit workflows, or all pages if limit is 0. It modifies request.
func (s *commandSession) listWorkflows(request *keelsonv1.ListRequest, limit uint32) (*keelsonv1.ListResponse, error) {
	result := &keelsonv1.ListResponse{}
	for more := true; more; more = request.PageToken != "" && getPageSize(limit, len(result.Workflows)) > 0 {
		request.Limit = getPageSize(limit, len(result.Workflows))
		page, err := invokeMethod(s, s.client.ListWorkflows, request)
		if err != nil {
			return nil, err
		}
		result.Workflows = append(result.Workflows, page.Workflows...)
		request.PageToken = page.NextPageToken
		result.NextPageToken = page.NextPageToken
	}
	return result, nil
}

func newWorkflowRetryCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "retry TYPE ID",
		Short: "Resume a parked workflow, and end the backoff of its messages and effects",
		Example: `  keelson workflow retry shipment shipment-42
  keelson workflow retry shipment shipment-42 --skip-message
  keelson workflow retry --stuck
  keelson workflow retry --stuck shipment`,
	}
	isBulk := command.Flags().Bool("stuck", false, "retry every workflow that is parked or has failing effects; takes no ID, and TYPE is optional")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if !*isBulk {
			return requireArguments(command, arguments)
		}
		return nil
	}
	skipMessage := command.Flags().Bool("skip-message", false, "first turn the message or timer that failed into a dead letter")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		if *isBulk {
			if len(arguments) > 1 || *skipMessage {
				return newUsageError("--stuck takes neither an ID nor --skip-message")
			}
			return s.retryStuckWorkflows(getArgument(arguments, 0))
		}
		request := &keelsonv1.RetryRequest{Table: s.table, Type: arguments[0], Id: arguments[1], SkipMessage: *skipMessage}
		if request.SkipMessage {
			if err := confirm(fmt.Sprintf("This skips the failed message of %s workflow %q.", request.Type, request.Id)); err != nil {
				return err
			}
		}
		response, err := invokeMethod(s, s.client.RetryWorkflow, request)
		if err != nil {
			return err
		}
		return s.printResult(response, "Resumed %s workflow %q", request.Type, request.Id)
	})
	return command
}

func newWorkflowCancelCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel TYPE ID",
		Short:   "End a workflow and discard its timers",
		Long:    "End a workflow and discard its timers. Pending messages and open requests become dead letters. Committed effects are still delivered.",
		Example: "  keelson workflow cancel shipment shipment-42 --yes",
		Args:    requireArguments,
	}
	deleteState := command.Flags().Bool("delete", false, "also delete the state, so that the next message creates the workflow again")
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request := &keelsonv1.CancelRequest{Table: s.table, Type: arguments[0], Id: arguments[1], Delete: *deleteState}
		discarded := "timers"
		if request.Delete {
			discarded = "state and timers"
		}
		if err := confirm(fmt.Sprintf("This discards the %s of %s workflow %q, and leaves its messages unhandled.", discarded, request.Type, request.Id)); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.client.CancelWorkflow, request)
		if err != nil {
			return err
		}
		return s.printResult(response, "Cancelled %s workflow %q", request.Type, request.Id)
	})
	return command
}
