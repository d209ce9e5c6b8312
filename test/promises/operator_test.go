package promises

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// repairTimeout bounds a repair of a few megabytes. One that takes longer is taken never to end.
const repairTimeout = 2 * time.Minute

// runCommand repeats a command until it succeeds, and logs its distinct errors and its output.
func (f *fixture) runCommand(arguments ...string) {
	f.t.Helper()
	var previous string
	f.WaitUntil(repairTimeout, "a command succeeds", func() error {
		output, err := f.tryCommand(arguments...)
		if text := fmt.Sprint(output, err); text != previous {
			f.Logf("keelson %s: %s", strings.Join(arguments, " "), text)
			previous = text
		}
		return err
	})
}

// eraseManager loses all manager disks. finishRebuild completes the runbook.
func (f *fixture) eraseManager() {
	f.Kill(f.ListManagers()...)
	for _, member := range f.ListManagers() {
		f.WipeData(member)
	}
	f.StartProcesses(f.ListManagers()...)
	if f.Random.IntN(2) == 0 {
		output, err := f.tryCommand("manager", "rebuild", "--yes", "--wait=false", "--timeout", "3s")
		f.Logf("start a rebuild: %s%v", output, err)
	}
}

// finishRebuild runs the commands that the status asks for. It names a node as missing only if its store was replaced.
func (f *fixture) finishRebuild() {
	f.t.Helper()
	const missingDelay = 5 * time.Second
	start := time.Now()
	f.WaitUntil(repairTimeout, "the manager needs no rebuild", func() error {
		status, err := harness.TryAdmin(f.Cluster, adminClient.GetStatus, &keelsonv1.GetStatusRequest{})
		arguments := []string{"manager", "rebuild", "--yes", "--wait=false"}
		awaited := status.GetRebuildAwaitedNodes()
		hasIntactStore := slices.ContainsFunc(awaited, func(name string) bool { return !f.combined.replacedNodes[name] })
		switch {
		case err != nil:
			return err
		case status.RebuildWaiting && len(awaited) > 0 && !hasIntactStore && time.Since(start) > missingDelay:
			arguments = append(arguments, "--missing", strings.Join(awaited, ","))
		case status.RebuildWaiting || status.PartitionsRebuilding > 0 || status.InitRequired:
			return fmt.Errorf("the status is {%v}", status)
		case !status.RebuildRequired:
			return nil
		}
		output, err := f.tryCommand(arguments...)
		f.Logf("keelson %s, for the warnings %q: %s%v", strings.Join(arguments, " "), status.Warnings, output, err)
		time.Sleep(500 * time.Millisecond)
		return errors.Join(fmt.Errorf("the status was {%v}", status), err)
	})
}

// listQuarantine waits for an answer of every node.
func (f *fixture) listQuarantine() (entries []*keelsonv1.QuarantineInfo) {
	f.t.Helper()
	f.WaitUntil(repairTimeout, "every node lists its quarantined data", func() error {
		response, err := harness.TryAdmin(f.Cluster, adminClient.ListQuarantine, &keelsonv1.ListQuarantineRequest{})
		entries = response.GetEntries()
		if len(response.GetUnconfirmedNodes()) > 0 {
			return fmt.Errorf("the list is {%v}", response)
		}
		return err
	})
	return entries
}

// commandIDPattern matches the ID of a command in a stored message or a stepEntry.
var commandIDPattern = regexp.MustCompile(`"ID":"([^"]+)"`)

// readSuffixes returns the IDs of the operations in the suffix files of node.
func (f *fixture) readSuffixes(node *harness.Process) map[string]bool {
	operationIDs := map[string]bool{}
	for request := (&keelsonv1.ListSuffixesRequest{}); ; {
		page := harness.CallAdmin(f.Cluster, adminClient.ListSuffixes, request)
		for _, suffix := range page.Suffixes {
			if suffix.Node == node.Name {
				f.readSuffix(suffix.Id, operationIDs)
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			f.Logf("the suffixes of %s hold %d operations, of which %d were acknowledged", node, len(operationIDs), f.load.countAcknowledged(operationIDs))
			return operationIDs
		}
	}
}

func (f *fixture) readSuffix(suffixID string, operationIDs map[string]bool) {
	for request := (&keelsonv1.GetSuffixRequest{Id: suffixID}); ; {
		page := harness.CallAdmin(f.Cluster, adminClient.GetSuffix, request)
		for _, change := range page.Changes {
			if operationID, isWrite := strings.CutPrefix(change.SortKey, writePrefix); isWrite {
				operationIDs[operationID] = true
			} else if match := commandIDPattern.FindSubmatch(change.Value); match != nil {
				operationIDs[string(match[1])] = true
			}
		}
		if request.StartIndex = page.NextIndex; request.StartIndex == 0 {
			return
		}
	}
}

// finishRepairs requires that every repair ends. It deletes the quarantined data that only an operator may delete:
// replicas at once, and stores that outlast full redundancy.
func (f *fixture) finishRepairs() {
	f.t.Helper()
	const storeDeletionDelay = 8 * time.Second
	f.finishRebuild()
	f.requireProgress()
	redundantSince := time.Now()
	f.WaitUntil(repairTimeout, "every repair has ended", func() error {
		status := f.GetStatus()
		isRedundant := status.PartitionsWithoutPrimary+status.PartitionsUnderReplicated == 0
		if !isRedundant && !f.combined.dropsTables {
			redundantSince = time.Now()
		}
		entries := f.listQuarantine()
		for _, entry := range entries {
			if entry.Kind == "replica" || entry.Kind == "store" && isRedundant && time.Since(redundantSince) > storeDeletionDelay {
				_, err := f.tryCommand("quarantine", "delete", entry.Id, "--yes")
				f.Logf("delete the quarantined {%v}: %v", entry, err)
				break
			}
		}
		if !isRedundant || len(entries) > 0 || status.QuarantinedCount > 0 {
			return fmt.Errorf("the status is {%v}, and the quarantine has %v", status, entries)
		}
		return nil
	})
}

// partitionName is a partition of one of the two recorded tables.
type partitionName struct {
	table string
	index int
}

func (p partitionName) listRecoveryArguments(flags ...string) []string {
	return append([]string{"partition", "force-recover", strconv.Itoa(p.index), "--table", p.table}, flags...)
}

// describePartitions starts again if a partition splits meanwhile.
func (f *fixture) describePartitions() (descriptions map[partitionName]*keelsonv1.DescribePartitionResponse) {
	f.WaitUntil(recoveryLimit, "all partitions are described", func() error {
		descriptions = map[partitionName]*keelsonv1.DescribePartitionResponse{}
		for _, table := range []string{"default", resizedTable} {
			indexes, err := f.listPartitionIndexes(table)
			for ; err == nil && len(indexes) > 0; indexes = indexes[1:] {
				request := &keelsonv1.DescribePartitionRequest{Table: table, Partition: indexes[0]}
				descriptions[partitionName{table, int(indexes[0])}], err = harness.TryAdmin(f.Cluster, adminClient.DescribePartition, request)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return descriptions
}

// waitForNodeStates waits until the manager holds exactly the running nodes to be up.
func (f *fixture) waitForNodeStates() {
	f.t.Helper()
	f.WaitUntil(recoveryLimit, "the manager knows which nodes run", func() error {
		response, err := harness.TryAdmin(f.Cluster, adminClient.ListNodes, &keelsonv1.ListNodesRequest{})
		for _, node := range f.ListNodes() {
			isUp := func(listed *keelsonv1.NodeInfo) bool { return listed.Name == node.Name && listed.State == "up" }
			if err == nil && slices.ContainsFunc(response.Nodes, isUp) != node.IsRunning() {
				return fmt.Errorf("the nodes are %v", response.Nodes)
			}
		}
		return err
	})
}

// listPartitionsWithoutQuorum waits until every partition has a primary, or has had no quorum for stableDuration.
func (f *fixture) listPartitionsWithoutQuorum(stableDuration time.Duration) (lost []partitionName) {
	f.t.Helper()
	// A node that is still starting would otherwise cost its partitions their quorum for all of stableDuration.
	f.waitForNodeStates()
	stableSince := time.Now()
	f.WaitUntil(repairTimeout, "every partition has a primary or no quorum", func() error {
		lost = nil
		for name, description := range f.describePartitions() {
			if description.Health == keelsonv1.PartitionHealth_PARTITION_HEALTH_NO_QUORUM {
				lost = append(lost, name)
			} else if description.Primary == "" {
				stableSince = time.Now()
				return fmt.Errorf("a partition is {%v}", description)
			}
		}
		if len(lost) > 0 && time.Since(stableSince) < stableDuration {
			return fmt.Errorf("the partitions %v have no quorum", lost)
		}
		return nil
	})
	return lost
}

// recoverFromQuarantine restarts partition from the longest quarantined copy on one of nodes. It waits for copyCount copies.
func (f *fixture) recoverFromQuarantine(partition partitionName, nodes []*harness.Process, copyCount int) {
	f.t.Helper()
	var copies []*keelsonv1.QuarantineInfo
	f.WaitUntil(repairTimeout, fmt.Sprintf("%v hold %d quarantined copies of %v", nodes, copyCount, partition), func() error {
		entries := f.listQuarantine()
		copies = slices.DeleteFunc(slices.Clone(entries), func(entry *keelsonv1.QuarantineInfo) bool {
			return (partitionName{entry.Table, int(entry.Partition)}) != partition || !entry.Consistent || !slices.Contains(nodes, f.FindProcess(entry.Node))
		})
		if len(copies) < copyCount {
			return fmt.Errorf("the quarantine has %v", entries)
		}
		return nil
	})
	source := slices.MaxFunc(copies, func(a, b *keelsonv1.QuarantineInfo) int { return int(a.LastIndex) - int(b.LastIndex) })
	f.recordGapCause(partition.table)
	f.runCommand(partition.listRecoveryArguments("--source", source.Id, "--yes")...)
}
