package scale

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/internal/base/wait"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const drainPollInterval = 500 * time.Millisecond

// planUpgrade runs "keelson node upgrade" with a restart command that does nothing. Each machine restarts its node when
// that is drained, so the run needs no remote shell.
func (m *machine) planUpgrade() machinePhase {
	return machinePhase{
		duration: m.phaseTimeout, window: 15 * time.Second, inject: m.restartWhenDrained, evaluate: requireNoErrors,
		operate: func(ctx context.Context, r release) error {
			wait.SleepUntil(ctx, r.Start)
			err := runProgram(ctx, m.upgradeBinary, "node", "upgrade", "--yes", "--batch-percent", "5", "--restart-command", "true",
				"--restart-timeout", "2m", "--endpoints", strings.Join(m.listEndpoints(), ","))
			if err != nil {
				return err
			}
			response, err := m.client.GetAdmin().ListNodes(ctx, &keelsonv1.ListNodesRequest{})
			nodeCounts := map[string]int{}
			for _, node := range response.GetNodes() {
				nodeCounts[node.SoftwareVersion]++
			}
			fmt.Fprintf(m.output, "the upgrade ended after %.0f s; nodes by version: %v\n", time.Since(r.Start).Seconds(), nodeCounts)
			return err
		},
	}
}

func (m *machine) restartWhenDrained(ctx context.Context, _ release) error {
	if m.node == nil {
		return nil
	}
	for !m.isDrained(ctx) {
		if !wait.Sleep(ctx, drainPollInterval) {
			return fmt.Errorf("the upgrade has not drained %s", m.host)
		}
	}
	if err := m.node.Stop(ctx); err != nil {
		logProgress("the node has not stopped cleanly: %v", err)
	}
	m.node.Argv[0] = m.upgradeBinary
	return m.node.Start()
}

// isDrained asks the manager only when the node has no primary. The caller repeats it, so an error counts as false.
func (m *machine) isDrained(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	page, _ := rig.PlainPages.FetchPage(ctx, m.formatAddresses(nodePortOffset+1, m.host)[0], "/metrics")
	if !bytes.Contains(page, []byte("\nkeelson_primaries 0\n")) {
		return false
	}
	response, _ := m.client.GetAdmin().DrainNode(ctx, &keelsonv1.DrainNodeRequest{Node: m.host, KeepReplicas: true, PollOnly: true})
	return response.GetComplete()
}
