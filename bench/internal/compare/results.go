package compare

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dilworth-freight/keelson/bench/internal/chart"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
)

// Figure is a quantity that scenarios measure once a round.
type Figure struct {
	Name           string `json:"name"`
	Unit           string `json:"unit"`
	HigherIsBetter bool   `json:"higher_is_better"`
}

// Row holds the values of one figure: for each system, one for each round. It borrows the type Milliseconds for every
// unit, because that type can hold infinity in JSON.
type Row struct {
	Figure
	Values map[string][]loadgen.Milliseconds `json:"values"`
}

// CurvePoint is one measurement of a sweep. P99 is that of the slowest class.
type CurvePoint struct {
	Curve      string               `json:"curve"`
	System     string               `json:"system"`
	Round      int                  `json:"round"`
	Throughput float64              `json:"throughput"`
	P99        loadgen.Milliseconds `json:"p99_ms"`
}

// Results is everything that a benchmark has measured.
type Results struct {
	// Systems holds the builds of Keelson, of which the first is compared with all others, and then the peers.
	Systems  []string     `json:"systems"`
	Rows     []Row        `json:"rows"`
	Points   []CurvePoint `json:"points"`
	Failures []string     `json:"failures,omitempty"`
}

func (r *Results) addValue(figure Figure, system string, value float64) {
	index := slices.IndexFunc(r.Rows, func(row Row) bool { return row.Figure == figure })
	if index < 0 {
		index, r.Rows = len(r.Rows), append(r.Rows, Row{Figure: figure, Values: map[string][]loadgen.Milliseconds{}})
	}
	if math.IsNaN(value) {
		value = math.Inf(1) // A cost for each of no operations.
	}
	r.Rows[index].Values[system] = append(r.Rows[index].Values[system], loadgen.Milliseconds(value))
}

func (r *Results) listValues(figure Figure, system string) []float64 {
	var values []float64
	for _, row := range r.Rows {
		if row.Figure == figure {
			for _, value := range row.Values[system] {
				values = append(values, float64(value))
			}
		}
	}
	return values
}

// spread summarizes the rounds. With an even count, median is the worse of the two middle values.
type spread struct {
	worst, median, best float64
}

func (r *Results) getSpread(figure Figure, system string) (spread, bool) {
	values := r.listValues(figure, system)
	if len(values) == 0 {
		return spread{}, false
	}
	slices.Sort(values)
	if !figure.HigherIsBetter {
		slices.Reverse(values)
	}
	return spread{worst: values[0], median: values[(len(values)-1)/2], best: values[len(values)-1]}, true
}

// computeFactor returns how many times better value is than reference.
func computeFactor(figure Figure, value, reference float64) float64 {
	if figure.HigherIsBetter {
		return value / reference
	}
	return reference / value
}

// formatNumber prints three significant digits, or all digits before the decimal point.
func formatNumber(value float64) string {
	if math.IsInf(value, 0) || math.IsNaN(value) || value == 0 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'f', max(2-int(math.Floor(math.Log10(math.Abs(value)))), 0), 64)
}

// writeMarkdown writes the table of figures, the table of goals and the failures.
func (r *Results) writeMarkdown(output io.Writer) {
	fmt.Fprintf(output, "| Figure: median (worst) | %s |\n|%s\n", strings.Join(r.Systems, " | "), strings.Repeat("---|", len(r.Systems)+1))
	for _, row := range r.Rows {
		fmt.Fprintf(output, "| %s, %s |", row.Name, row.Unit)
		for _, system := range r.Systems {
			if s, found := r.getSpread(row.Figure, system); found {
				fmt.Fprintf(output, " %s (%s)", formatNumber(s.median), formatNumber(s.worst))
			}
			fmt.Fprint(output, " |")
		}
		fmt.Fprintln(output)
	}
	r.writeGoals(output)
	for _, failure := range r.Failures {
		fmt.Fprintf(output, "\nFAILED: %s\n", failure)
	}
}

func (r *Results) writeGoals(output io.Writer) {
	header := "\n| Goal | Peer | Times better: medians | Worst against the peer's best | Required | Result |\n|---|---|---|---|---|---|\n"
	for _, g := range goals {
		own, hasOwn := r.getSpread(g.figure, r.Systems[0])
		peer, hasPeer := r.getSpread(g.peerFigure, g.peer)
		if !hasOwn || !hasPeer || isPeer(r.Systems[0]) {
			continue
		}
		factor, verdict := computeFactor(g.figure, own.median, peer.median), "missed"
		if factor >= g.factor {
			verdict = "met"
		}
		fmt.Fprintf(output, "%s| %s | %s | %s | %s | %v | %s |\n", header, g.figure.Name, g.peer,
			formatNumber(factor), formatNumber(computeFactor(g.figure, own.worst, peer.best)), g.factor, verdict)
		header = ""
	}
}

func isPeer(system string) bool {
	return system == systemEtcd || system == systemDragonboat || system == systemRestate
}

// buildPanels returns a throughput-against-p99 chart for each curve, with a line for each system and round.
func (r *Results) buildPanels() []chart.Panel {
	var panels []chart.Panel
	type lineKey struct {
		curve, system string
		round         int
	}
	lineIndexes := map[lineKey]int{}
	for _, point := range r.Points {
		index := slices.IndexFunc(panels, func(panel chart.Panel) bool { return panel.Title == point.Curve })
		if index < 0 {
			index = len(panels)
			panels = append(panels, chart.Panel{Title: point.Curve, XLabel: "ops/s", YLabel: "p99 (ms)", LogY: true, ShowPoints: true})
		}
		panel, key := &panels[index], lineKey{point.Curve, point.System, point.Round}
		if _, found := lineIndexes[key]; !found {
			lineIndexes[key], panel.Lines = len(panel.Lines), append(panel.Lines, chart.Line{Name: point.System})
		}
		line := &panel.Lines[lineIndexes[key]]
		line.Points = append(line.Points, chart.Point{X: point.Throughput, Y: float64(point.P99)})
		slices.SortFunc(line.Points, func(a, b chart.Point) int { return cmp.Compare(a.X, b.X) })
	}
	return panels
}

// writeFiles writes results.json, results.md and, if there is a curve, throughput-p99.svg.
func (r *Results) writeFiles(directory string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var markdown bytes.Buffer
	r.writeMarkdown(&markdown)
	err = errors.Join(os.WriteFile(filepath.Join(directory, "results.json"), content, 0o644),
		os.WriteFile(filepath.Join(directory, "results.md"), markdown.Bytes(), 0o644))
	if len(r.Points) > 0 {
		err = errors.Join(err, chart.WriteSVG(filepath.Join(directory, "throughput-p99.svg"), r.buildPanels()...))
	}
	return err
}

// mergeFile adds the rounds of a results.json as further rounds.
func (r *Results) mergeFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var other Results
	if err := json.Unmarshal(content, &other); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, system := range other.Systems {
		if !slices.Contains(r.Systems, system) {
			r.Systems = append(r.Systems, system)
		}
		for _, row := range other.Rows {
			for _, value := range row.Values[system] {
				r.addValue(row.Figure, system, float64(value))
			}
		}
	}
	roundOffset := len(r.Points)
	for _, point := range other.Points {
		point.Round += roundOffset
		r.Points = append(r.Points, point)
	}
	r.Failures = append(r.Failures, other.Failures...)
	return nil
}
