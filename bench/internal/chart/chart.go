// Package chart draws line charts as SVG files.
package chart

import (
	"errors"
	"math"
	"os"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const panelWidth, panelHeight = 20 * vg.Centimeter, 7 * vg.Centimeter

// Point is one point of a Line.
type Point = plotter.XY

// Line is a sequence of points. Lines with one Name share a colour and a legend entry.
type Line struct {
	Name   string
	Points []Point
}

// Panel is one chart. An infinite Y is drawn at the top edge, and the axis label says so.
type Panel struct {
	Title, XLabel, YLabel string
	LogY, ShowPoints      bool
	Lines                 []Line
}

// WriteSVG draws the panels one below the other.
func WriteSVG(path string, panels ...Panel) error {
	var plots [][]*plot.Plot
	var names []string
	for _, panel := range panels {
		p, err := buildPlot(panel, &names)
		if err != nil {
			return err
		}
		plots = append(plots, []*plot.Plot{p})
	}
	canvas := vgsvg.New(panelWidth, panelHeight*vg.Length(len(panels)))
	background := draw.New(canvas)
	background.SetColor(plot.New().BackgroundColor)
	background.Fill(background.Path())
	const padding = 4 * vg.Millimeter
	tiles := draw.Tiles{Rows: len(plots), Cols: 1, PadY: padding, PadLeft: padding, PadRight: padding, PadTop: padding, PadBottom: padding}
	for row, canvases := range plot.Align(plots, tiles, background) {
		plots[row][0].Draw(canvases[0])
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = canvas.WriteTo(file)
	return errors.Join(err, file.Close())
}

// buildPlot appends new line names to names, whose indexes select the colours in all panels.
func buildPlot(panel Panel, names *[]string) (*plot.Plot, error) {
	const minLogValue = 0.01
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = panel.Title, panel.XLabel, panel.YLabel
	p.Legend.Top = true
	p.X.Tick.Marker, p.Y.Tick.Marker = decimalTicks{plot.DefaultTicks{}}, decimalTicks{plot.DefaultTicks{}}
	p.Add(plotter.NewGrid())
	top := 2 * getHighestFiniteY(panel.Lines)
	inLegend := map[string]bool{}
	for _, line := range panel.Lines {
		points := plotter.XYs(slices.Clone(line.Points))
		for index := range points {
			if math.IsInf(points[index].Y, 1) {
				points[index].Y, p.Y.Label.Text = top, panel.YLabel+"; top = errors"
			} else if panel.LogY {
				points[index].Y = max(points[index].Y, minLogValue)
			}
		}
		stroke, markers, err := plotter.NewLinePoints(points)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(*names, line.Name) {
			*names = append(*names, line.Name)
		}
		style := slices.Index(*names, line.Name)
		stroke.Color, markers.Color, markers.Shape = plotutil.DarkColors[style%len(plotutil.DarkColors)], plotutil.DarkColors[style%len(plotutil.DarkColors)], plotutil.Shape(style)
		p.Add(stroke)
		if panel.ShowPoints {
			p.Add(markers)
		}
		if !inLegend[line.Name] {
			inLegend[line.Name] = true
			p.Legend.Add(line.Name, stroke)
		}
	}
	// The right margin keeps the legend clear of the lines.
	p.X.Min, p.X.Max = 0, max(p.X.Max, 1)*1.2
	if panel.LogY {
		p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, decimalTicks{plot.LogTicks{}}
		p.Y.Min, p.Y.Max = math.Pow(10, math.Floor(math.Log10(min(p.Y.Min, 1)))), max(p.Y.Max, 10)
	} else {
		p.Y.Min, p.Y.Max = 0, max(p.Y.Max, 1)
	}
	return p, nil
}

func getHighestFiniteY(lines []Line) float64 {
	highest := 1.0
	for _, line := range lines {
		for _, point := range line.Points {
			if !math.IsInf(point.Y, 1) {
				highest = max(highest, point.Y)
			}
		}
	}
	return highest
}

// decimalTicks labels ticks without an exponent.
type decimalTicks struct {
	plot.Ticker
}

func (d decimalTicks) Ticks(low, high float64) []plot.Tick {
	ticks := d.Ticker.Ticks(low, high)
	for index, tick := range ticks {
		if !tick.IsMinor() {
			ticks[index].Label = strconv.FormatFloat(tick.Value, 'f', -1, 32)
		}
	}
	return ticks
}
