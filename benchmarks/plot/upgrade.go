package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"image/color"
	"io"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
)

// report holds the plotted fields of report.json.
type report struct {
	Seconds []struct{ P50, P99, Count float64 }
	Phases  []struct {
		Name       string
		Rate       float64
		DurationMs float64 `json:"duration_ms"`
	}
	Activations []struct {
		Version int     `json:"protocol_version"`
		AtMs    float64 `json:"at_ms"`
	}
	Validators []struct{}
}

func buildUpgradePlot(input io.Reader) (*plot.Plot, error) {
	var run report
	if err := json.NewDecoder(input).Decode(&run); err != nil {
		return nil, err
	}
	var p50, p99 plotter.XYs
	highest := 1.0
	for second, latency := range run.Seconds {
		if latency.Count == 0 {
			continue
		}
		p50 = append(p50, plotter.XY{X: float64(second), Y: latency.P50 / 1000})
		p99 = append(p99, plotter.XY{X: float64(second), Y: latency.P99 / 1000})
		if latency.P99 < infiniteLatencyMs {
			highest = max(highest, latency.P99/1000)
		}
	}
	if len(p99) == 0 {
		return nil, errors.New(`"seconds" holds no transaction`)
	}
	title := fmt.Sprintf("Latency through a rolling upgrade of %d validators", len(run.Validators))
	figure, top := newFigure(title, "Time of submission (s)", "Latency in each second (s)"), 1.25*highest
	if err := addMarks(figure, &run, top); err != nil {
		return nil, err
	}
	for index, points := range []plotter.XYs{p99, p50} {
		line := &plotter.Line{XYs: points}
		line.Color, line.Width = seriesColors[index], lineWidth
		figure.Add(line)
		figure.Legend.Add([]string{"p99", "p50"}[index], line)
	}
	// An infinite latency leaves the plot at the top.
	figure.Y.Min, figure.Y.Max, figure.Legend.Left = 0, top, true
	return figure, nil
}

// addMarks shades each burst and draws a dashed line at each activation.
func addMarks(figure *plot.Plot, run *report, top float64) error {
	var captions plotter.XYLabels
	addCaption := func(x, y float64, caption string) {
		captions.XYs, captions.Labels = append(captions.XYs, plotter.XY{X: x, Y: y}), append(captions.Labels, caption)
	}
	start := 0.0
	for _, phase := range run.Phases {
		end := start + phase.DurationMs/1000
		if strings.HasPrefix(phase.Name, "burst") {
			figure.Add(&plotter.Line{XYs: plotter.XYs{{X: start, Y: top}, {X: end, Y: top}}, FillColor: color.NRGBA{A: 24}})
		}
		addCaption((start+end)/2, 0.02*top, fmt.Sprintf("%.0f tx/s", phase.Rate))
		start = end
	}
	for _, activation := range run.Activations {
		x := activation.AtMs / 1000
		line := &plotter.Line{XYs: plotter.XYs{{X: x, Y: 0.08 * top}, {X: x, Y: 0.92 * top}}}
		line.Color, line.Width, line.Dashes = color.Black, 1, []vg.Length{4, 3}
		figure.Add(line)
		addCaption(x, 0.94*top, fmt.Sprintf("version %d activates", activation.Version))
	}
	labels, err := plotter.NewLabels(captions)
	if err != nil {
		return err
	}
	for index := range labels.TextStyle {
		labels.TextStyle[index].XAlign = text.XCenter
	}
	figure.Add(labels)
	return nil
}
