package isolation

import (
	"fmt"
	"io"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const rowFormat = "%-19s %8v %9v %8v %6v %7v %6v %8v %6v %5v %6v %-6s %s\n"

var victimClasses = [...]loadgen.Class{loadgen.ClassRead, loadgen.ClassWrite, loadgen.ClassStep}

// classLatencies has a latency in milliseconds for each of victimClasses.
type classLatencies [len(victimClasses)]float64

// measurement is one run of the victim.
type measurement struct {
	name   string
	result *loadgen.Result
	// verdictCount is how often a node was declared down.
	verdictCount, reconfigurationCount uint64
	// nodeCores is the processor time of all nodes, divided by the elapsed time.
	nodeCores, stolenCores float64
}

// goal allows for each class a p99 of factor times its baseline plus increment. It allows no error, and without
// restarts no verdict.
type goal struct {
	baseline          classLatencies
	factor, increment float64
	hasRestarts       bool
}

func (m *measurement) getP99s() (p99s classLatencies) {
	for index, class := range victimClasses {
		p99s[index] = float64(m.result.Summarize(class).P99)
	}
	return p99s
}

// compareWithGoal returns the highest ratio of a p99 to its baseline.
func (m *measurement) compareWithGoal(limits *goal) (ratio float64, isMet bool) {
	isMet = m.result.Summarize().ErrorCount == 0 && (m.verdictCount == 0 || limits.hasRestarts)
	for index, p99 := range m.getP99s() {
		ratio = max(ratio, p99/limits.baseline[index])
		isMet = isMet && p99 <= limits.factor*limits.baseline[index]+limits.increment
	}
	return ratio, isMet
}

func writeHeader(output io.Writer) {
	fmt.Fprintln(output, "The victim's latencies are in milliseconds. Moves are reconfigurations of any table. Cores are those that the nodes used, and\n"+
		"stolen those that a hypervisor withheld from them.")
	fmt.Fprintf(output, rowFormat, "scenario", "read p99", "write p99", "step p99", "ratio", "max", "errors", "verdicts", "moves", "cores", "stolen", "goal", "abuser")
}

// writeRow prints the measurement, and its comparison with limits unless that is nil.
func (m *measurement) writeRow(output io.Writer, limits *goal, remark string) {
	formatNumber := func(number float64) string { return fmt.Sprintf("%.1f", number) }
	var ratioText, outcome string
	if limits != nil {
		ratio, isMet := m.compareWithGoal(limits)
		if ratioText, outcome = formatNumber(ratio), "MISSED"; isMet {
			outcome = "met"
		}
	}
	p99s, total := m.getP99s(), m.result.Summarize()
	fmt.Fprintf(output, rowFormat, m.name, formatNumber(p99s[0]), formatNumber(p99s[1]), formatNumber(p99s[2]), ratioText,
		formatNumber(float64(total.Max)), total.ErrorCount, m.verdictCount, m.reconfigurationCount, formatNumber(m.nodeCores),
		fmt.Sprintf("%.2f", m.stolenCores), outcome, remark)
	if total.ErrorCount > 0 {
		fmt.Fprintln(output, "  the victim's first error:", m.result.Errors[0])
	}
}
