package cli

import (
	"cmp"
	"fmt"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func formatReply(reply *keelsonv1.Reply) string {
	status := "no reply"
	if reply.Status != keelsonv1.ReplyStatus_REPLY_STATUS_UNSPECIFIED {
		status = formatEnum(reply.Status, "REPLY_STATUS_")
	}
	if reply.Error != "" {
		status += fmt.Sprintf(" %q", reply.Error)
	}
	if reply.Sink == "" {
		return fmt.Sprintf("request to %s/%s: %s", reply.WorkflowType, reply.WorkflowId, status)
	}
	return fmt.Sprintf("request %s to %s: %s", reply.IdempotencyKey, reply.Sink, status)
}

func formatRequests(workflow *keelsonv1.DescribeResponse) [][]any {
	rows := [][]any{{"Open requests", workflow.RequestCount}}
	for _, request := range workflow.OpenRequests {
		text := fmt.Sprintf("%s; %s is due at %s", formatReply(request.Reply), request.Method, request.Time.AsTime().Format(time.RFC3339))
		rows = append(rows, []any{"  " + cmp.Or(request.Reply.Name, "request"), text})
	}
	return rows
}
