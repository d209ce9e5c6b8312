package isolation

import (
	"fmt"
	"io"

	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

const rowFormat = "%-19s %8v %9v %8v %6v %7v %6v %8v %6v %-6s %s\n"

var victimClasses = [...]loadgen.Class{loadgen.ClassRead, loadgen.ClassWrite, loadgen.ClassStep}

// classLatencies has a latency in milliseconds for each of victimClasses.
type classLatencies [len(victimClasses)]float64

// measurement is one run of the victim.
type measurement struct {
	name   string
	result *loadgen.Result
	// verdictCount is how often a node was declared down.
	verdictCount, reconfigurationCount uint64
}

// goal allows no error and no verdict, and for each class a p99 of factor times its baseline plus increment.
type goal struct {
	baseline               classLatencies
	factor, increment      float64
	allowsReconfigurations bool
}

func (m *measurement) getP99s() (p99s classLatencies) {
	for index, class := range victimClasses {
		p99s[index] = float64(m.result.Summarize(class).P99)
	}
	return p99s
}

// compareWithGoal returns the highest ratio of a p99 to its baseline.
func (m *measurement) compareWithGoal(limits *goal) (ratio float64, isMet bool) {
	isMet = m.result.Summarize().ErrorCount == 0 && m.verdictCount == 0 &&
		(m.reconfigurationCount == 0 || limits.allowsReconfigurations)
	for index, p99 := range m.getP99s() {
		ratio = max(ratio, p99/limits.baseline[index])
		isMet = isMet && p99 <= limits.factor*limits.baseline[index]+limits.increment
	}
	return ratio, isMet
}

func writeHeader(output io.Writer) {
	fmt.Fprintln(output, "The victim's latencies are in milliseconds. Moves are reconfigurations of any table.")
	fmt.Fprintf(output, rowFormat, "scenario", "read p99", "write p99", "step p99", "ratio", "max", "errors", "verdicts", "moves", "goal", "abuser")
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
		formatNumber(float64(total.Max)), total.ErrorCount, m.verdictCount, m.reconfigurationCount, outcome, remark)
	if total.ErrorCount > 0 {
		fmt.Fprintln(output, "  the victim's first error:", m.result.Errors[0])
	}
}
