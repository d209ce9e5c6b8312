package conformance

import (
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/workflow"
)

// checkMetadata follows a trace through a call, a timer that inherits it, and a message, to the sink.
func checkMetadata(s suite, workflowID string) {
	receiver := workflowID + "-receiver"
	send := action{Op: "send", Key: receiver, Actions: []action{{Op: "set_trace", Value: "/message"}, {Op: "emit", Value: "traced"}}}
	actions := []action{{Op: "set_trace", Value: "/call"}, {Op: "set_timer", Key: "timer", Actions: []action{send}}}
	if _, err := execute.Call(s.Context(), s.client, workflowID, actions, workflow.WithMetadata(map[string]string{"trace": "client"})); err != nil {
		s.Fatal(err)
	}
	s.expectStrings([]string{s.waitForEvents("traced", receiver, 1)[0].Value}, "client/call/message")
}

func checkQueries(s suite, workflowID string) {
	callee := workflowID + "-callee"
	query := action{Op: "query", Key: callee, Value: "query", Actions: []action{{Op: "get_trace"}}}
	s.expectFailure(workflowID, client.ErrHandlerFailed, "does not exist", query)
	s.callWorkflow(callee, makeAppend("created"))
	s.expectStrings(s.callWorkflow(workflowID, query).Reads, "query")
	query.Actions = []action{makeAppend("refused")}
	s.expectFailure(workflowID, client.ErrHandlerFailed, "read-only", query)
	s.expectStrings(s.callWorkflow(callee).Log, "created")
}
