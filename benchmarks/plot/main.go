// Command plot draws the figures of docs/performance.md.
package main

import (
	"errors"
	"fmt"
	"image/color"
	"io"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
)

const usage = `usage: plot upgrade REPORT.json OUTPUT
       plot load POINTS.json OUTPUT

REPORT.json is written by "nerova devnet run". POINTS.json has the form
  [{"label": "Nerova", "points": [{"rate": 3000, "p99_ms": 1500}]}]
OUTPUT ends in .png or .svg`

const (
	figureWidth  = 10 * vg.Inch
	figureHeight = 4.5 * vg.Inch
	lineWidth    = 1.5
	// infiniteLatencyMs stands for unanswered transactions in a report.
	infiniteLatencyMs = 1e9
)

// seriesColors remain distinct under color vision deficiency.
var seriesColors = []color.RGBA{{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}}

var builders = map[string]func(io.Reader) (*plot.Plot, error){"upgrade": buildUpgradePlot, "load": buildLoadPlot}

func main() {
	plot.DefaultFont.Variant, plotter.DefaultFont.Variant = "Sans", "Sans"
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) != 3 || builders[arguments[0]] == nil {
		return errors.New(usage)
	}
	input, err := os.Open(arguments[1])
	if err != nil {
		return err
	}
	defer input.Close()
	figure, err := builders[arguments[0]](input)
	if err != nil {
		return fmt.Errorf("%s: %w", input.Name(), err)
	}
	return figure.Save(figureWidth, figureHeight, arguments[2])
}

func newFigure(title, xLabel, yLabel string) *plot.Plot {
	figure := plot.New()
	figure.Title.Text, figure.X.Label.Text, figure.Y.Label.Text = title, xLabel, yLabel
	figure.Title.Padding, figure.X.Label.Padding, figure.Y.Label.Padding = 8, 6, 6
	figure.Legend.Top = true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, color.Gray{Y: 225}
	figure.Add(grid)
	return figure
}
