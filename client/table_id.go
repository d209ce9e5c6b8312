package client

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// absentTableID is the TableInfo.id of no table.
const absentTableID = "0000000000"

// tableChangeMethods are the admin methods whose requests have the fields table and table_id.
var tableChangeMethods = []string{"DropTable", "UpdateTable", "SetReplicas"}

// pinTableID returns request, or a copy with the ID of the table that has its name now. A paused node can forward an attempt
// after the call has ended, when the name belongs to another table.
func (c *Client) pinTableID(ctx context.Context, method string, request proto.Message) (proto.Message, error) {
	if request == nil || !slices.Contains(tableChangeMethods, method) {
		return request, nil
	}
	message := request.ProtoReflect()
	fields := message.Descriptor().Fields()
	nameField, idField := fields.ByName("table"), fields.ByName("table_id")
	if nameField == nil || idField == nil || message.Has(idField) {
		return request, nil
	}
	// A call for an absent table, or without the permission, is still sent, so that the node audits it.
	listing, err := c.GetAdmin().ListTables(ctx, &keelsonv1.ListTablesRequest{})
	if err != nil && !errors.Is(err, ErrPermissionDenied) {
		return nil, err
	}
	tableID := absentTableID
	for _, table := range listing.GetTables() {
		if table.Name == routing.ResolveTableName(message.Get(nameField).String()) {
			tableID = table.Id
		}
	}
	pinned := message.New()
	proto.Merge(pinned.Interface(), request)
	pinned.Set(idField, protoreflect.ValueOfString(tableID))
	return pinned.Interface(), nil
}
