package conformance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/dilworth-freight/keelson/client"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/workflow"
)

func (g *goWorker) makeSubscription() workflow.Subscription {
	return workflow.Subscription{
		HandleChanges: func(_ context.Context, _ string, changes []workflow.Change) (err error) {
			if _, statErr := os.Stat(filepath.Join(g.directory, "subscription-down")); statErr == nil {
				return errors.New("the subscription is down")
			}
			for _, change := range changes {
				version := strconv.FormatUint(change.Version, 10)
				err = errors.Join(err, g.recordEvent(event{Event: "changed", WorkflowID: change.PartitionKey, Key: version, Value: formatChange(change)}))
			}
			return err
		},
		HandleGap: func(table, reason string) {
			if err := g.recordEvent(event{Event: "gap", WorkflowID: table, Value: reason}); err != nil {
				panic(err)
			}
		},
	}
}

func formatChange(change workflow.Change) string {
	if change.Purged {
		return "purged"
	}
	var parts []string
	for _, mutation := range change.Mutations {
		switch {
		case mutation.Deleted:
			parts = append(parts, "-"+mutation.SortKey)
		case mutation.ExpireTime.IsZero():
			parts = append(parts, fmt.Sprintf("%s=%s", mutation.SortKey, mutation.Value))
		default:
			parts = append(parts, fmt.Sprintf("%s=%s@%d", mutation.SortKey, mutation.Value, mutation.ExpireTime.UnixMilli()))
		}
	}
	return strings.Join(parts, " ")
}

// checkSubscription has a table of its own, because a change of settings restarts the primaries.
func checkSubscription(s suite, key string) {
	const table = "subscribed"
	requireSuccess := func(_ any, err error) {
		if s.Helper(); err != nil {
			s.Fatal(err)
		}
	}
	admin, store := s.client.GetAdmin(), s.client.SelectTable(table)
	requireSuccess(admin.CreateTable(s.Context(), &keelsonv1.CreateTableRequest{Name: table, PartitionCount: 1}))
	requireSuccess(admin.UpdateTable(s.Context(), &keelsonv1.UpdateTableRequest{Table: table, AddSubscription: "conformance"}))
	waitForChanges := func(expected ...string) {
		s.waitUntil("the changes are delivered", func() error {
			var versions, values []string
			for _, changed := range s.listEvents("changed", key) {
				if !slices.Contains(versions, changed.Key) {
					versions, values = append(versions, changed.Key), append(values, changed.Value)
				}
			}
			return compareStrings(values, expected...)
		})
	}
	downPath := filepath.Join(s.directory, "subscription-down")
	requireSuccess(nil, os.WriteFile(downPath, nil, 0o600))
	const expireMilliseconds = 4_000_000_000_000
	requireSuccess(store.Write(s.Context(), client.Write{PartitionKey: key, Mutations: []client.Mutation{
		client.Put("a", []byte("é")), client.PutWithExpireTime("b", nil, time.UnixMilli(expireMilliseconds)),
	}}))
	requireSuccess(execute.Call(s.Context(), store, key, []action{{Op: "delete", Key: "a"}, {Op: "increment", Key: "c", Number: 7}}))
	s.waitUntil("a delivery has failed", func() error {
		for _, node := range s.cluster.ListNodes() {
			if count, err := node.ReadMetric("keelson_feed_failed_deliveries_total"); err == nil && count > 0 {
				return nil
			}
		}
		return errors.New("keelson_feed_failed_deliveries_total is 0 on every node")
	})
	requireSuccess(nil, os.Remove(downPath))
	expected := []string{fmt.Sprint("a=é b=@", expireMilliseconds), "-a c=7"}
	waitForChanges(expected...)
	requireSuccess(store.Purge(s.Context(), &keelsonv1.PurgeRequest{PartitionKey: key}))
	waitForChanges(append(expected, "purged")...)

	requireSuccess(nil, os.WriteFile(downPath, nil, 0o600))
	requireSuccess(admin.UpdateTable(s.Context(), &keelsonv1.UpdateTableRequest{
		Table: table, Settings: &keelsonv1.TableSettings{FeedRetention: durationpb.New(time.Second)}, Fields: []string{"feed_retention"},
	}))
	requireSuccess(store.Put(s.Context(), key, "a", nil))
	s.waitUntil("the gap is reported", func() error {
		if gaps := s.listEvents("gap", table); len(gaps) == 0 || !strings.Contains(gaps[0].Value, "feed_retention") {
			return fmt.Errorf("the gaps are %v, expected one that names feed_retention", gaps)
		}
		return nil
	})
	requireSuccess(nil, os.Remove(downPath))
	checkReplacedSubscription(s, downPath, requireSuccess)
}

func checkReplacedSubscription(s suite, downPath string, requireSuccess func(any, error)) {
	const replacedTable = "resubscribed"
	admin := s.client.GetAdmin()
	requireSuccess(admin.CreateTable(s.Context(), &keelsonv1.CreateTableRequest{Name: replacedTable, PartitionCount: 1}))
	subscribeAndWrite := func() {
		requireSuccess(admin.UpdateTable(s.Context(), &keelsonv1.UpdateTableRequest{Table: replacedTable, AddSubscription: "conformance"}))
		requireSuccess(s.client.SelectTable(replacedTable).Put(s.Context(), replacedTable, "", nil))
	}
	subscribeAndWrite()
	s.waitUntil("a worker has served the second table", func() error {
		if len(s.listEvents("changed", replacedTable)) == 0 {
			return errors.New("it has received no change")
		}
		return nil
	})

	// Failed deliveries alternate between the workers, so they reach the one that has served the earlier subscription.
	requireSuccess(nil, os.WriteFile(downPath, nil, 0o600))
	removal := &keelsonv1.UpdateTableRequest{Table: replacedTable, RemoveSubscription: "conformance"}
	requireSuccess(admin.UpdateTable(s.Context(), removal))
	subscribeAndWrite()
	s.waitUntil("the replacement is reported", func() error {
		if gaps := s.listEvents("gap", replacedTable); len(gaps) == 0 || !strings.Contains(gaps[0].Value, "created again") {
			return fmt.Errorf("the gaps are %v, expected one that names the replacement", gaps)
		}
		return nil
	})
	requireSuccess(admin.UpdateTable(s.Context(), removal))
}
