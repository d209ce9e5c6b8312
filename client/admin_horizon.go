package client

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A paused node can forward an attempt of an admin call at any later time, when the manager has no record of the call
// any more, or the name belongs to another table. Every attempt therefore carries what the client read before the first.

// absentTableID is the TableInfo.id of no table.
const absentTableID = "0000000000"

var adminService = keelsonv1.File_keelson_v1_admin_proto.Services().ByName("AdminService")

// findRecordedMethod returns nil unless the manager leader records the calls of the admin method name.
func findRecordedMethod(name string) protoreflect.MethodDescriptor {
	method := adminService.Methods().ByName(protoreflect.Name(name))
	switch {
	case method == nil || wire.IsReadOnlyMethod(name):
		return nil
	case name == "InitCluster" || name == "RebuildManager":
		return nil // There is no leader yet.
	case method.Input().ParentFile() != adminService.ParentFile() && name != "RestoreBackup":
		return nil // Partition 0 records backup calls. A restore also creates a table.
	default:
		return method
	}
}

// invokeAdmin runs one admin call.
func (c *Client) invokeAdmin(ctx context.Context, invocation *wire.Invocation) ([]byte, error) {
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	method := adminService.Methods().ByName(protoreflect.Name(invocation.Method))
	if method != nil && method.Input().Fields().ByName("horizon") != nil {
		body, err := c.addBackupHorizon(ctx, method, invocation.Body)
		if err != nil {
			return nil, err
		}
		invocation = &wire.Invocation{Method: invocation.Method, Body: body, Session: invocation.Session}
	}
	if method = findRecordedMethod(invocation.Method); method == nil || invocation.Session != nil {
		return c.invokeSerialized(ctx, destination{}, invocation)
	}
	body, err := c.addTableID(ctx, method.Input(), invocation.Body)
	if err != nil {
		return nil, err
	}
	horizon, err := invokeMethod[wire.AdminHorizon](ctx, c, destination{}, "GetAdminHorizon", nil)
	// A leader of release 0.4.0 lacks the method. A call without the permission is still sent, so that the node audits it.
	if err != nil && !errors.Is(err, ErrInvalidArgument) && !errors.Is(err, ErrPermissionDenied) {
		return nil, err
	}
	if errors.Is(err, ErrInvalidArgument) && hasVersion5Setting(invocation.Method, body) {
		return nil, &Error{Code: ErrConditionFailed, Message: "the settings of history, splits, the change feed and the primary zone need " +
			"cluster version 5, but the manager leader runs release 0.4.0; upgrade every server, and run `keelson cluster finalize-upgrade`"}
	}
	session := &wire.Session{Id: c.cluster.sessionID, Sequence: c.cluster.sequence.Add(1), AdminHorizon: horizon}
	return c.invokeSerialized(ctx, destination{}, &wire.Invocation{Method: invocation.Method, Body: body, Session: session})
}

// hasVersion5Setting reports whether the call has a table setting that release 0.4.0 would store as an unknown field.
func hasVersion5Setting(method string, body []byte) bool {
	creation := &keelsonv1.CreateTableRequest{}
	if method != "CreateTable" || creation.UnmarshalVT(body) != nil || creation.Settings == nil {
		return false
	}
	settings := creation.Settings
	return settings.HistoryRetention != nil || settings.SplitBytes != nil || settings.SplitOperationsPerSecond != nil ||
		settings.FeedRetention != nil || settings.PrimaryZone != ""
}

// applyDefaultTimeout gives the operations of one call a common deadline.
func (c *Client) applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.cluster.defaultTimeout)
}

// addTableID returns body, which encodes a message of requestType. If that has an empty table_id, the result has the ID
// of the table with its name.
func (c *Client) addTableID(ctx context.Context, requestType protoreflect.MessageDescriptor, body []byte) ([]byte, error) {
	request := dynamicpb.NewMessage(requestType)
	nameField, idField := requestType.Fields().ByName("table"), requestType.Fields().ByName("table_id")
	// The manager reports a malformed request.
	isComplete := nameField == nil || idField == nil || proto.Unmarshal(body, request) != nil || request.Has(idField)
	if isComplete {
		return body, nil
	}
	// A call for an absent table, or without the permission, is still sent, so that the node audits it.
	listing, err := c.GetAdmin().ListTables(ctx, &keelsonv1.ListTablesRequest{})
	if err != nil && !errors.Is(err, ErrPermissionDenied) {
		return nil, err
	}
	tableID := absentTableID
	for _, table := range listing.GetTables() {
		if table.Name == routing.ResolveTableName(request.Get(nameField).String()) {
			tableID = table.Id
		}
	}
	return protowire.AppendString(protowire.AppendTag(slices.Clip(body), idField.Number(), protowire.BytesType), tableID), nil
}
