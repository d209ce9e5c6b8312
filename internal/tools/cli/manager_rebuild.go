package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// rebuildNoticeDelay keeps the nodes that answer within the usual time out of the notices.
const rebuildNoticeDelay = 3 * time.Second

func newManagerRebuildCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild",
		Short: "Recover the manager's lost state from the nodes",
		Long: `Recover the manager's lost state from the nodes. Start all members with empty data directories first.
The rebuild starts a new generation, and the nodes then refuse commands from every earlier one.

It waits for every node's disk, and names the nodes that have not answered. Start them, or repeat the
command and name those that are gone, or whose disk was replaced, in --missing.`,
		Example: "  keelson manager rebuild\n  keelson manager rebuild --missing node-4,node-5",
		Args:    requireArguments,
	}
	request := &keelsonv1.ContinueRebuildRequest{}
	command.Flags().StringSliceVar(&request.MissingNodes, "missing", nil, "names of the nodes whose disks will not answer")
	command.Flags().BoolVar(&request.AllowMinority, "allow-minority", false, "continue although --missing leaves no majority of the disks")
	command.Flags().Uint32Var(&request.NodeCount, "node-count", 0, "number of nodes that held replicas, if no node has a list of the nodes")
	wait := addWaitFlag(command)
	confirm := requireConfirmation(command)
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		if err := confirm(describeRebuild(request)); err != nil {
			return err
		}
		response, err := invokeMethod(s, s.admin.RebuildManager, &keelsonv1.RebuildManagerRequest{})
		if err != nil {
			return err
		}
		request.Generation = response.Generation
		if *wait || len(request.MissingNodes) > 0 || request.AllowMinority || request.NodeCount > 0 {
			progress := rebuildProgress{session: s, request: request, startTime: time.Now(), waitsForNodes: *wait, awaitsPartitions: *wait}
			if err := s.waitUntil(progress.checkRebuilt); err != nil {
				return err
			}
		}
		return s.printResult(response, "Started manager generation %s with %d nodes", response.Generation, response.NodeCount)
	})
	return command
}

func describeRebuild(request *keelsonv1.ContinueRebuildRequest) string {
	description := "This replaces the manager's state with what the nodes report, and reconfigures every partition."
	if len(request.MissingNodes) > 0 {
		description += " It does not wait for " + strings.Join(request.MissingNodes, ", ") + "."
	}
	if request.AllowMinority {
		description += " Without a majority of the disks it can miss a table, a drop or a forced recovery."
	}
	return description
}

// rebuildProgress follows one rebuild.
type rebuildProgress struct {
	session   *commandSession
	request   *keelsonv1.ContinueRebuildRequest
	startTime time.Time
	// These are false for --wait=false, which only waits until the manager has accepted request.
	waitsForNodes, awaitsPartitions bool
}

func (r *rebuildProgress) checkRebuilt() (waitState, error) {
	s := r.session
	status, err := invokeMethod(s, s.admin.GetStatus, &keelsonv1.GetStatusRequest{})
	if err != nil {
		return waitState{}, err
	}
	state := waitState{
		description: "Recovered partitions", totalCount: int(status.PartitionCount),
		doneCount: int(status.PartitionCount) - int(status.PartitionsRebuilding),
	}
	switch {
	case status.RebuildRequired:
		state.blockers = status.Warnings
	case status.RebuildWaiting:
		response, err := invokeMethod(s, s.admin.ContinueRebuild, r.request)
		if err != nil {
			return waitState{}, err
		}
		state.blockers = response.Blockers
		if !r.waitsForNodes && len(state.blockers) > 0 && time.Since(r.startTime) >= s.timeout {
			return waitState{}, fmt.Errorf("the rebuild has started, and still waits: %s", strings.Join(state.blockers, " "))
		}
	case status.PartitionsRebuilding > 0 && r.awaitsPartitions:
		state.blockers = []string{"Some partitions are not recovered yet. `keelson partition describe` tells what each one needs."}
	default:
		state.done = status.ClusterVersion != 0
	}
	if time.Since(r.startTime) < rebuildNoticeDelay {
		state.blockers = nil
	}
	return state, nil
}
