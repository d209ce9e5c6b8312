package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	loadKeyCount = 256
	loadRate     = 5000
	// recoveryDuration separates the faults, so that the timeouts that one has extended do not affect the next.
	recoveryDuration = 7 * time.Second
)

// runFaults injects the faults under a load whose history it checks.
func (s *scenario) runFaults(ctx context.Context) error {
	store, err := client.New(s.cluster.ListEndpoints())
	if err != nil {
		return err
	}
	defer store.Close()
	table, _, err := verify.FetchTable(ctx, store, loadedTable)
	if err != nil {
		return err
	}
	load := verify.StartLoad([]verify.Client{verify.NewNativeClient(store)}, table, verify.Options{KeyCount: loadKeyCount, Rate: loadRate})
	defer load.Stop()
	time.Sleep(time.Second)
	for index := range 2 * s.rackLossCount {
		if err := s.pauseRack(ctx, load, index%(s.rackCount-1), index >= s.rackLossCount); err != nil {
			return err
		}
		time.Sleep(recoveryDuration)
	}
	if err := s.restartAll(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	history, err := load.Finish(ctx)
	report := checker.Check(history, checker.Options{})
	printResult("history: %v", report)
	return errors.Join(err, report.Err())
}

func (s *scenario) pauseRack(ctx context.Context, load *verify.Load, rackIndex int, includeLeader bool) error {
	rack := fmt.Sprint("rack-", rackIndex)
	victims := slices.DeleteFunc(s.cluster.ListProcesses(devcluster.RoleNode), func(node *devcluster.Process) bool { return node.Rack != rack })
	nodeCount := len(victims)
	members, err := s.admin.ListManagers(ctx, &keelsonv1.ListManagersRequest{})
	for _, process := range s.cluster.ListProcesses(devcluster.RoleManager) {
		isLeader := func(member *keelsonv1.ManagerInfo) bool { return member.Leader && member.Address == process.Address }
		if includeLeader && slices.ContainsFunc(members.GetManagers(), isLeader) {
			victims = append(victims, process)
		}
	}
	before, statusErr := s.admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	start, loadStart := time.Now(), load.GetTime()
	if err := errors.Join(err, statusErr, signalProcesses(victims, syscall.SIGSTOP)); err != nil {
		return err
	}
	var detection time.Duration
	var mostDown uint32
	after, err := s.waitForStatus(ctx, func(status *keelsonv1.GetStatusResponse) bool {
		if mostDown = max(mostDown, status.NodesDown); detection == 0 && int(mostDown) >= nodeCount {
			detection = measureSince(start)
		}
		return detection != 0 && status.PartitionsWithoutPrimary == 0
	})
	if err != nil {
		return err
	}
	recovery := measureSince(start.Add(time.Duration(after.SecondsSinceFailover * float64(time.Second))))
	time.Sleep(time.Second)
	printResult("%s (%d nodes, leader: %v): all down after %v, all primaries after %v, %d reconfigurations, %d nodes down; load: %v", rack, nodeCount,
		includeLeader, detection, recovery, after.ReconfigurationsTotal-before.ReconfigurationsTotal, mostDown, verify.Summarize(load.ListOperations(loadStart)))
	return errors.Join(signalProcesses(victims, syscall.SIGCONT), s.waitUntilHealthy(ctx, s.partitionCount+1))
}

func signalProcesses(processes []*devcluster.Process, signal syscall.Signal) (err error) {
	for _, process := range processes {
		err = errors.Join(err, process.Signal(signal))
	}
	return err
}

// restartAll waits for a new configuration of every partition, because the restarted manager lists the old primaries
// until their nodes have registered.
func (s *scenario) restartAll(ctx context.Context) error {
	processes := s.cluster.ListProcesses()
	before, err := s.admin.GetStatus(ctx, &keelsonv1.GetStatusRequest{})
	if err := errors.Join(err, signalProcesses(processes, syscall.SIGKILL)); err != nil {
		return err
	}
	for _, process := range processes {
		process.Kill()
	}
	start := time.Now()
	for _, process := range processes {
		if err := process.Start(); err != nil {
			return err
		}
	}
	started := measureSince(start)
	after, err := s.waitForStatus(ctx, func(status *keelsonv1.GetStatusResponse) bool {
		return status.ReconfigurationsTotal >= before.ReconfigurationsTotal+uint64(status.PartitionCount) && status.NodesDown+status.PartitionsWithoutPrimary == 0
	})
	if err != nil {
		return err
	}
	printResult("cold start: all processes started after %v, all primaries after %v, %d reconfigurations; %v",
		started, measureSince(start), after.ReconfigurationsTotal-before.ReconfigurationsTotal, s.describeCPUTimeSince(nil))
	return nil
}
