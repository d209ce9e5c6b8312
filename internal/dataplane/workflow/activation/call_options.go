package activation

import (
	"errors"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// callOptions holds the optional fields of a keelsonv1.CallRequest.
type callOptions struct {
	metadata                          map[string]string
	requiresWorkflow, isDeclaredQuery bool
}

func (t *LiveTable) parseCallOptions(body *keelsonv1.CallRequest) (callOptions, error) {
	if body.ReadOnly && body.RequestId != "" {
		return callOptions{}, errors.New("a read-only call stores no result, so it cannot have a request ID")
	}
	// Until then, the next primary may be of a release that ignores the field.
	if body.RequireExisting && t.records.GetClusterVersion() < id.ClusterVersion5 {
		return callOptions{}, errors.New("require_existing needs cluster version 5; run `keelson cluster finalize-upgrade`")
	}
	return callOptions{body.Metadata, body.RequireExisting, body.ReadOnly}, limits.ValidateMetadata(body.Metadata)
}

// isCreated reports whether the workflow has more than what a deletion leaves: dead letters, delayed messages, requests and
// their replies. A message in the inbox creates it.
func (w *Instance) isCreated() bool {
	c := &w.Control
	return c.HasState || c.Resident || c.Status != record.StatusRunning || c.CountMessagesWithoutReplies() > 0
}

func makeNoWorkflowError(key record.Key) *wire.Response {
	return &wire.Response{
		Code: wire.Code_CODE_NOT_FOUND, Reason: wire.Reason_REASON_NO_WORKFLOW,
		Message: fmt.Sprintf("workflow %q of type %q does not exist", key.ID, key.Type),
	}
}

// describeForbiddenChange explains why the step of a call with isReadOnly has failed.
func (c *call) describeForbiddenChange() string {
	if c.options.isDeclaredQuery {
		return fmt.Sprintf("method %q changes the workflow, but its call is read-only", c.method)
	}
	return fmt.Sprintf("method %q changes the workflow, so its call requires a requestId on the HTTP port, "+
		"because a resent request would be applied twice", c.method)
}

// selectStoredMetadata returns the metadata of the timers and effects of a step.
func (t *task) selectStoredMetadata(result *keelsonv1.TaskResult) map[string]string {
	if result.ReplacesMetadata {
		return t.instance.table.filterMetadata(result.Metadata)
	}
	return t.instance.table.filterMetadata(t.metadata)
}

// filterMetadata drops metadata that the cluster version does not store. A trace is then incomplete, but no request fails.
func (t *LiveTable) filterMetadata(metadata map[string]string) map[string]string {
	if len(metadata) == 0 || t.records.GetClusterVersion() < id.ClusterVersion5 {
		return nil
	}
	return metadata
}
