package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/base/wait"
	"github.com/dilworth-freight/keelson/internal/cluster/problem"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const (
	topInterval = 2 * time.Second
	clearScreen = "\x1b[H\x1b[2J"
)

func newTopCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the request rates and latencies, and the busiest tables, partitions and keys",
		Long: `Show the request rates and latencies of the last seconds, and the busiest tables, partitions and keys.
The figures are estimates from 1 request in 16, so a key is listed from about 16 requests a second.
On a terminal the display is refreshed until it is interrupted.`,
		Example: "  keelson top\n  keelson top --once --limit 3",
		Args:    requireArguments,
	}
	request := &keelsonv1.GetTrafficRequest{}
	command.Flags().Uint32Var(&request.Limit, "limit", 10, "length of each list")
	isOnce := command.Flags().Bool("once", false, "print once, also on a terminal")
	command.RunE = connection.withSession(func(s *commandSession, _ []string) error {
		for {
			response, err := invokeMethod(s, s.admin.GetTraffic, request)
			if err != nil {
				return err
			}
			status, err := invokeMethod(s, s.admin.GetStatus, &keelsonv1.GetStatusRequest{})
			if err != nil {
				return err
			}
			rows := append(formatTraffic(response), formatCriticalProblems(status)...)
			if *isOnce || s.json || !isTerminal(s.writer) {
				return s.printTable(response, rows)
			}
			fmt.Fprint(s.writer, clearScreen)
			if err := s.printRows(rows); err != nil || !wait.Sleep(command.Context(), topInterval) {
				return err
			}
		}
	})
	return command
}

// formatCriticalProblems explains rates that include refused requests, or omit the requests that reach no primary.
func formatCriticalProblems(status *keelsonv1.GetStatusResponse) (rows [][]any) {
	for _, found := range status.Problems {
		if problem.IsCritical(found) {
			rows = append(rows, nil, []any{"Critical: " + found.Message})
		}
	}
	return rows
}

func formatTraffic(traffic *keelsonv1.GetTrafficResponse) [][]any {
	formatRate := func(rate float64) string { return fmt.Sprintf("%.0f", rate) }
	formatLatency := func(seconds float64) string {
		if seconds == 0 {
			return "-"
		}
		return fmt.Sprintf("%.2f ms", 1000*seconds)
	}
	rows := [][]any{{"OPERATION", "REQUESTS/S", "P50", "P99"}}
	for _, o := range traffic.Operations {
		rows = append(rows, []any{o.Operation, formatRate(o.RequestsPerSecond), formatLatency(o.P50Seconds), formatLatency(o.P99Seconds)})
	}
	rows = append(rows, nil, []any{"TABLE", "REQUESTS/S"})
	for _, rate := range traffic.Tables {
		rows = append(rows, []any{rate.Table, formatRate(rate.RequestsPerSecond)})
	}
	formatPartitionRate := func(rate *keelsonv1.RequestRate) []any {
		return []any{fmt.Sprintf("%s/%d", rate.Table, rate.Partition), formatRate(rate.RequestsPerSecond), rate.Node}
	}
	rows = append(rows, nil, []any{"PARTITION", "REQUESTS/S", "NODE"})
	for _, rate := range traffic.Partitions {
		rows = append(rows, formatPartitionRate(rate))
	}
	rows = append(rows, nil, []any{"PARTITION", "REQUESTS/S", "NODE", "KEY"})
	for _, rate := range traffic.Keys {
		rows = append(rows, append(formatPartitionRate(rate), rate.PartitionKey))
	}
	if traffic.ReportingNodeCount < traffic.RunningNodeCount {
		rows = append(rows, nil, []any{fmt.Sprintf("Only %d of %d running nodes are included.", traffic.ReportingNodeCount, traffic.RunningNodeCount)})
	}
	return rows
}
