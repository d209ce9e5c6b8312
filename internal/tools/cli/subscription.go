package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/tools/itemfile"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

func newSubscriptionCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("subscription", "Create, delete and consume the subscriptions to a table's changes",
		newSubscriptionCreateCommand(connection), newSubscriptionListCommand(connection),
		newSubscriptionDeleteCommand(connection), newSubscriptionTailCommand(connection))
}

func newSubscriptionCreateCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "create NAME", Short: "Start to keep the table's changes for a consumer",
		Long: `Create a subscription unless it exists, and wait until every partition keeps its changes.
The subscription receives every change that commits after this command has returned.`,
		Example: "  keelson subscription create search --table shipments", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			if arguments[0] == "" {
				return newUsageError("NAME is empty")
			}
			response, err := s.updateTable(&keelsonv1.UpdateTableRequest{Table: s.table, AddSubscription: arguments[0]}, true)
			if err != nil {
				return err
			}
			return s.printResult(response, "Table %q has the subscription %q", s.table, arguments[0])
		}),
	}
}

func newSubscriptionListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the table's subscriptions", Example: "  keelson subscription list", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			settings, err := s.fetchTableSettings()
			if err != nil {
				return err
			}
			rows, subscriptions := [][]any{{"NAME", "RETENTION"}}, []any{}
			retention := model.Duration(limits.GetFeedRetention(settings))
			for _, subscription := range settings.GetSubscriptions() {
				rows = append(rows, []any{subscription.Name, retention})
				subscriptions = append(subscriptions, map[string]any{"name": subscription.Name, "retention": retention})
			}
			if s.json {
				return s.printJSON(map[string]any{"subscriptions": subscriptions})
			}
			return s.printRows(rows)
		}),
	}
}

// fetchTableSettings reads the routing, which can be out of date, if the credential is confined to some tables.
func (s *commandSession) fetchTableSettings() (*keelsonv1.TableSettings, error) {
	table, err := s.findTable(s.table)
	if errors.Is(err, client.ErrPermissionDenied) {
		layout, err := s.client.GetNewestLayout(s.command.Context())
		return layout.Settings, err
	}
	return table.GetSettings(), err
}

func (s *commandSession) makeNoSubscriptionError(name string) error {
	return fmt.Errorf("%w: table %q has no subscription %.80q", client.ErrNotFound, s.table, name)
}

// findSubscribedTable returns the session's table, if that has the subscription.
func (s *commandSession) findSubscribedTable(name string) (*keelsonv1.TableInfo, error) {
	table, err := s.findTable(s.table)
	if err == nil && routing.FindSubscription(table.Settings, name) == nil {
		return nil, s.makeNoSubscriptionError(name)
	}
	return table, err
}

func newSubscriptionDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "delete NAME", Short: "Delete a subscription, with the changes that it has not received",
		Example: "  keelson subscription delete search --yes", Args: requireArguments,
	}
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		name := arguments[0]
		table, err := s.findSubscribedTable(name)
		if err == nil {
			err = confirm(fmt.Sprintf("This deletes subscription %q of table %q, with the changes that it has not received.", name, table.Name))
		}
		if err != nil {
			return err
		}
		response, err := s.updateTable(&keelsonv1.UpdateTableRequest{Table: table.Name, TableId: table.Id, RemoveSubscription: name}, true)
		if err != nil {
			return err
		}
		return s.printResult(response, "Deleted subscription %q of table %q", name, table.Name)
	})
	return command
}

func newSubscriptionTailCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "tail NAME", Short: "Consume a subscription, and print each change as a line of JSON",
		Long: `Consume a subscription until SIGINT or SIGTERM. A change is acknowledged after its line was written, so no other
consumer of this subscription receives it. The command fails if the subscription has lost changes, or is deleted.`,
		Example: "  keelson subscription tail search >> changes.jsonl", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			subscriptionID, err := s.waitForSubscription(arguments[0])
			if err != nil {
				return err
			}
			config := connection.makeWorkerConfig()
			config.Tables = []string{s.table}
			config.Logger = slog.New(slog.NewTextHandler(s.command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			return s.tailSubscription(workflow.NewWorker(config), arguments[0], subscriptionID)
		}),
	}
}

const (
	// routingLagTimeout bounds the wait for a new subscription to appear in a node's routing.
	routingLagTimeout, routingPollInterval = 3 * time.Second, 100 * time.Millisecond
	subscriptionCheckInterval              = 2 * time.Second
)

// waitForSubscription returns its ID. It reads the routing, which needs no manager and only a grant on the table.
// The manager confirms an absence, if the credential may ask it.
func (s *commandSession) waitForSubscription(name string) (subscriptionID uint64, _ error) {
	for deadline := time.Now().Add(routingLagTimeout); ; time.Sleep(routingPollInterval) {
		layout, err := s.client.GetNewestLayout(s.command.Context())
		if subscription := routing.FindSubscription(layout.Settings, name); err != nil || subscription != nil {
			return subscription.GetId(), err
		}
		if time.Now().Before(deadline) {
			continue
		}
		if _, err := s.findSubscribedTable(name); errors.Is(err, client.ErrPermissionDenied) {
			return 0, s.makeNoSubscriptionError(name)
		} else if err != nil {
			return 0, err
		}
		deadline = time.Now().Add(routingLagTimeout)
	}
}

// watchSubscription returns once the subscription or its table is deleted, or with nil once ctx has ended.
// The client's routing has had subscriptionID, and only a newer one replaces it.
func (s *commandSession) watchSubscription(ctx context.Context, name string, subscriptionID uint64) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(subscriptionCheckInterval):
		}
		layout, err := s.client.GetLayout(ctx)
		if errors.Is(err, client.ErrNotFound) || err == nil && routing.FindSubscription(layout.Settings, name).GetId() != subscriptionID {
			return fmt.Errorf("%w: subscription %q of table %q, or that table, has been deleted", client.ErrNotFound, name, s.table)
		}
	}
}

func (s *commandSession) tailSubscription(worker *workflow.Worker, name string, subscriptionID uint64) error {
	ctx, stop := context.WithCancelCause(s.command.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer stop(nil)
	printChanges := makeChangePrinter(s.writer)
	watcher.Go(func() { stop(s.watchSubscription(ctx, name, subscriptionID)) })
	worker.RegisterSubscription(name, workflow.Subscription{
		HandleChanges: func(delivery context.Context, _ string, changes []workflow.Change) error {
			err := printChanges(delivery, changes)
			if err != nil && !errors.Is(err, context.Canceled) {
				stop(fmt.Errorf("print changes: %w", err))
			}
			return err
		},
		HandleGap: func(table, reason string) {
			stop(fmt.Errorf("subscription %q of table %q has lost changes: %s; delete it, create it again, and export the table", name, table, reason))
		},
	})
	if err := worker.Run(ctx); err != nil || s.command.Context().Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

// makeChangePrinter returns a goroutine-safe function whose calls write in the order of their arrival. A call that is cancelled
// while it waits writes nothing, because the node delivers its changes again.
func makeChangePrinter(writer io.Writer) func(ctx context.Context, changes []workflow.Change) error {
	permit := semaphore.NewWeighted(1)
	return func(ctx context.Context, changes []workflow.Change) error {
		// A write that ends after the timeout would not count if this function had waited for ctx.Done.
		if err := permit.Acquire(context.WithoutCancel(ctx), 1); err != nil {
			return err
		}
		defer permit.Release(1)
		if err := ctx.Err(); err != nil {
			return err
		}
		var lines bytes.Buffer
		for _, change := range changes {
			if err := (output{writer: &lines}).printJSON(makeChangeLine(change)); err != nil {
				return err
			}
		}
		_, err := writer.Write(lines.Bytes())
		return err
	}
}

type changeLine struct {
	PartitionKey        string         `json:"partition_key"`
	Version             any            `json:"version"`
	ConfigurationNumber any            `json:"configuration_number"`
	Time                time.Time      `json:"time,omitzero"`
	Mutations           []mutationLine `json:"mutations"`
	Purged              bool           `json:"purged,omitzero"`
}

type mutationLine struct {
	itemfile.Fields
	Deleted bool `json:"deleted,omitzero"`
}

func makeChangeLine(change workflow.Change) changeLine {
	line := changeLine{
		PartitionKey: change.PartitionKey, Version: convertInteger(change.Version), ConfigurationNumber: convertInteger(change.ConfigurationNumber),
		Time: change.Time.UTC(), Mutations: make([]mutationLine, len(change.Mutations)), Purged: change.Purged,
	}
	for index, mutation := range change.Mutations {
		line.Mutations[index] = mutationLine{itemfile.Fields{SortKey: mutation.SortKey}, mutation.Deleted}
		if !mutation.Deleted {
			line.Mutations[index].Fields = itemfile.MakeFields(mutation.SortKey, mutation.Value, mutation.ExpireTime)
		}
	}
	return line
}
