package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// The interval between the polls of awaitSettings doubles from minSettingsPollInterval to maxSettingsPollInterval.
const (
	minSettingsPollInterval = 10 * time.Millisecond
	maxSettingsPollInterval = 500 * time.Millisecond
)

func isTableUpdate(method string, request, response proto.Message) bool {
	return method == "UpdateTable" && proto.MessageName(request) == proto.MessageName(&keelsonv1.UpdateTableRequest{}) &&
		proto.MessageName(response) == proto.MessageName(&keelsonv1.UpdateTableResponse{})
}

// updateTable commits the settings and then waits with read-only calls. Both messages may be dynamic.
func (c *Client) updateTable(ctx context.Context, request, response proto.Message) error {
	ctx, cancel := c.applyDefaultTimeout(ctx)
	defer cancel()
	update, result := &keelsonv1.UpdateTableRequest{}, &keelsonv1.UpdateTableResponse{}
	proto.Merge(update, request)
	err := c.exchangeMessages(ctx, destination{}, "UpdateTable", update, result)
	if err == nil && !update.SkipWait {
		result.Table, err = c.awaitSettings(ctx, result.Table, update)
	}
	if err == nil {
		proto.Reset(response)
		proto.Merge(response, result)
	}
	return err
}

// awaitSettings returns the table once every partition has the settings that update has committed.
func (c *Client) awaitSettings(ctx context.Context, committed *keelsonv1.TableInfo, update *keelsonv1.UpdateTableRequest) (*keelsonv1.TableInfo, error) {
	table := committed
	for interval := minSettingsPollInterval; table.GetPartitionsUpdating() > 0; interval = min(2*interval, maxSettingsPollInterval) {
		wait.Sleep(ctx, interval)
		listing, err := c.GetAdmin().ListTables(ctx, &keelsonv1.ListTablesRequest{})
		if err != nil {
			failure := makeSettingsError(committed, fmt.Sprintf("%d partitions did not have them yet: %v", table.PartitionsUpdating, err))
			var cause *Error
			if errors.As(err, &cause) && (cause.Code == ErrDeadlineExceeded || cause.Code == ErrCanceled) {
				failure.Code, failure.cause = cause.Code, cause.cause
			}
			return nil, failure
		}
		index := slices.IndexFunc(listing.Tables, func(listed *keelsonv1.TableInfo) bool { return listed.Id == committed.Id })
		if index < 0 {
			return nil, makeSettingsError(committed, "the table was dropped before every partition had them")
		}
		table = listing.Tables[index]
	}
	if name := routing.FindUndoneChange(update, committed.GetSettings(), table.GetSettings()); name != "" {
		return nil, makeSettingsError(committed, "another call or a manager rebuild has undone the change of "+name)
	}
	return table, nil
}

func makeSettingsError(table *keelsonv1.TableInfo, reason string) *Error {
	return &Error{Code: ErrUnavailable, OutcomeUnknown: true, Message: fmt.Sprintf("the settings of table %q were committed, but %s", table.GetName(), reason)}
}
