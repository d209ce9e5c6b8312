package client

import (
	"context"
	"errors"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// InvokePartition is InvokeWorkflow for the leaf with the first hash of the partition with index. It is for nodes.
func (c *Client) InvokePartition(ctx context.Context, table string, index uint32, method string, body []byte) ([]byte, error) {
	target := c.locateWorkflow(table, "")
	target.index, target.byIndex = index, true
	return c.invokeSerialized(ctx, target, &wire.Invocation{Method: method, Body: body})
}

// InvokeAdminInSession runs a manager's method on behalf of another client's call, whose attempts all get the result of the
// first one that has succeeded. session may be nil. It is for nodes.
func (c *Client) InvokeAdminInSession(ctx context.Context, session *wire.Session, method string, body []byte) ([]byte, error) {
	return c.invokeSerialized(ctx, destination{}, &wire.Invocation{Method: method, Body: body, Session: session})
}

// addBackupHorizon returns body, which encodes a request of method. It adds a horizon if that has none.
func (c *Client) addBackupHorizon(ctx context.Context, method protoreflect.MethodDescriptor, body []byte) ([]byte, error) {
	request, fields, horizon := dynamicpb.NewMessage(method.Input()), method.Input().Fields(), &keelsonv1.BackupHorizon{}
	// The node reports a malformed request.
	if proto.Unmarshal(body, request) != nil || request.Has(fields.ByName("horizon")) {
		return body, nil
	}
	var err error
	if method.Name() == "RestoreBackup" {
		// Only the backup may know the table's name.
		var listing *keelsonv1.ListTablesResponse
		listing, err = c.GetAdmin().ListTables(ctx, &keelsonv1.ListTablesRequest{})
		for _, table := range listing.GetTables() {
			if tableID, err := strconv.ParseUint(table.Id, 16, 64); err == nil && table.Settings.GetRestoring() {
				horizon.TableIds = append(horizon.TableIds, tableID)
			}
		}
	} else {
		var status *keelsonv1.GetBackupStatusResponse
		table := request.Get(fields.ByName("table")).String()
		if status, err = c.GetAdmin().GetBackupStatus(ctx, &keelsonv1.GetBackupStatusRequest{Table: table}); err == nil {
			horizon = status.Horizon
		}
	}
	// A call for an absent table, or without the permission, is still sent, so that the node audits it.
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrPermissionDenied) {
		return nil, err
	}
	if horizon != nil { // A server of release 0.4.0 reports none.
		request.Set(fields.ByName("horizon"), protoreflect.ValueOfMessage(horizon.ProtoReflect()))
	}
	return proto.Marshal(request)
}

// CreateBackup calls AdminService.CreateBackup.
func (a Admin) CreateBackup(ctx context.Context, request *keelsonv1.CreateBackupRequest) (*keelsonv1.CreateBackupResponse, error) {
	return invokeMethod[keelsonv1.CreateBackupResponse](ctx, a.client, destination{}, "CreateBackup", request)
}

// SetBackupSchedule calls AdminService.SetBackupSchedule.
func (a Admin) SetBackupSchedule(ctx context.Context, request *keelsonv1.SetBackupScheduleRequest) (*keelsonv1.SetBackupScheduleResponse, error) {
	return invokeMethod[keelsonv1.SetBackupScheduleResponse](ctx, a.client, destination{}, "SetBackupSchedule", request)
}

// GetBackupStatus calls AdminService.GetBackupStatus.
func (a Admin) GetBackupStatus(ctx context.Context, request *keelsonv1.GetBackupStatusRequest) (*keelsonv1.GetBackupStatusResponse, error) {
	return invokeMethod[keelsonv1.GetBackupStatusResponse](ctx, a.client, destination{}, "GetBackupStatus", request)
}

// CancelBackup calls AdminService.CancelBackup.
func (a Admin) CancelBackup(ctx context.Context, request *keelsonv1.CancelBackupRequest) (*keelsonv1.CancelBackupResponse, error) {
	return invokeMethod[keelsonv1.CancelBackupResponse](ctx, a.client, destination{}, "CancelBackup", request)
}

// ListBackups calls AdminService.ListBackups.
func (a Admin) ListBackups(ctx context.Context, request *keelsonv1.ListBackupsRequest) (*keelsonv1.ListBackupsResponse, error) {
	return invokeMethod[keelsonv1.ListBackupsResponse](ctx, a.client, destination{}, "ListBackups", request)
}

// VerifyBackup calls AdminService.VerifyBackup.
func (a Admin) VerifyBackup(ctx context.Context, request *keelsonv1.VerifyBackupRequest) (*keelsonv1.VerifyBackupResponse, error) {
	return invokeMethod[keelsonv1.VerifyBackupResponse](ctx, a.client, destination{}, "VerifyBackup", request)
}

// DeleteBackups calls AdminService.DeleteBackups.
func (a Admin) DeleteBackups(ctx context.Context, request *keelsonv1.DeleteBackupsRequest) (*keelsonv1.DeleteBackupsResponse, error) {
	return invokeMethod[keelsonv1.DeleteBackupsResponse](ctx, a.client, destination{}, "DeleteBackups", request)
}

// RestoreBackup calls AdminService.RestoreBackup.
func (a Admin) RestoreBackup(ctx context.Context, request *keelsonv1.RestoreBackupRequest) (*keelsonv1.RestoreBackupResponse, error) {
	return invokeMethod[keelsonv1.RestoreBackupResponse](ctx, a.client, destination{}, "RestoreBackup", request)
}
