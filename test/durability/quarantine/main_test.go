// Package quarantine tests, on real processes, that a forced recovery deletes no copy, and that the operator can list,
// use and delete quarantined data.
package quarantine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	"github.com/dilworth-freight/keelson/test/harness"
)

const stepTimeout = 90 * time.Second

type admin = keelsonv1connect.AdminServiceClient

func TestMain(m *testing.M) { harness.Main(m) }

// fixture is a cluster with one partition.
type fixture struct {
	*harness.Cluster
	t      *testing.T
	client *client.Client
	voters []*harness.Process
}

func startFixture(t *testing.T, nodeCount int) *fixture {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shape: devcluster.Shape{NodeCount: nodeCount, PartitionCount: 1}})
	return &fixture{Cluster: cluster, t: t, client: cluster.NewClient(), voters: cluster.ListVoters(0)}
}

func (f *fixture) putItem(sortKey string) {
	f.t.Helper()
	f.WaitUntil(stepTimeout, "a write succeeds", func() error {
		_, err := f.client.Put(f.t.Context(), "key", sortKey, []byte(sortKey))
		return err
	})
}

// requireItems compares the sort keys that the first successful scan returns with expected.
func (f *fixture) requireItems(expected ...string) {
	f.t.Helper()
	var page client.Page
	f.WaitUntil(stepTimeout, "a scan succeeds", func() (err error) {
		page, err = f.client.Scan(f.t.Context(), "key", client.ScanOptions{})
		return err
	})
	var sortKeys []string
	for _, item := range page.Items {
		sortKeys = append(sortKeys, item.SortKey)
	}
	if !slices.Equal(sortKeys, expected) {
		f.t.Fatalf("the items are %q, expected %q", sortKeys, expected)
	}
}

func (f *fixture) tryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), stepTimeout)
	defer cancel()
	return f.RunCommand(ctx, append(arguments, "--timeout", "60s")...)
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.tryCommand(arguments...)
	if err != nil {
		f.t.Fatal(err)
	}
	return output
}

func (f *fixture) requireRefusal(expected string, arguments ...string) {
	f.t.Helper()
	if _, err := f.tryCommand(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Fatalf("%q returned the error %v, expected %q", arguments, err, expected)
	}
}

// recoverFrom waits until survivor is the only replica that answers, and recovers the partition from it.
func (f *fixture) recoverFrom(survivor *harness.Process) {
	f.t.Helper()
	f.WaitUntil(stepTimeout, "a dry run names the survivor", func() error {
		plan, err := harness.TryAdmin(f.Cluster, admin.ForceRecover, &keelsonv1.ForceRecoverRequest{})
		if !slices.Equal(plan.GetSurvivingNodes(), []string{survivor.Name}) {
			return errors.Join(fmt.Errorf("the plan is {%v}", plan), err)
		}
		return nil
	})
	f.runCommand("partition", "force-recover", "0", "--yes")
	f.waitForPrimary(survivor)
}

func (f *fixture) waitForPrimary(expected *harness.Process) {
	f.t.Helper()
	f.WaitUntil(stepTimeout, expected.Name+" has recovered the partition", func() error {
		description, err := harness.TryAdmin(f.Cluster, admin.DescribePartition, &keelsonv1.DescribePartitionRequest{})
		if description.GetPrimary() == "" || !slices.ContainsFunc(description.Replicas, func(replica *keelsonv1.ReplicaInfo) bool { return replica.Node == expected.Name }) {
			return errors.Join(fmt.Errorf("the partition is {%v}", description), err)
		}
		return nil
	})
}

// waitForQuarantine waits until exactly nodes hold quarantined data of kind, and returns its IDs in that order.
func (f *fixture) waitForQuarantine(kind string, nodes ...*harness.Process) (entryIDs []string) {
	f.t.Helper()
	f.WaitUntil(stepTimeout, fmt.Sprintf("%v hold a quarantined %s", nodes, kind), func() error {
		response, err := harness.TryAdmin(f.Cluster, admin.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		entries := slices.DeleteFunc(response.GetEntries(), func(entry *keelsonv1.QuarantineInfo) bool { return entry.Kind != kind })
		entryIDs = nil
		for _, node := range nodes {
			if index := slices.IndexFunc(entries, func(entry *keelsonv1.QuarantineInfo) bool { return entry.Node == node.Name && entry.Confirmed }); index >= 0 {
				entryIDs = append(entryIDs, entries[index].Id)
			}
		}
		if err != nil || len(entries) != len(nodes) || len(entryIDs) != len(nodes) {
			return errors.Join(fmt.Errorf("the entries are %v", entries), err)
		}
		return nil
	})
	return entryIDs
}

func isFullyReplicated(status *keelsonv1.GetStatusResponse) bool {
	return status.PartitionCount > 0 && status.PartitionsWithoutPrimary+status.PartitionsUnderReplicated == 0
}
