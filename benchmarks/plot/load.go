package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"
)

type series struct {
	Label  string
	Points []struct {
		Rate  float64
		P99Ms float64 `json:"p99_ms"`
	}
}

func buildLoadPlot(input io.Reader) (*plot.Plot, error) {
	var allSeries []series
	if err := json.NewDecoder(input).Decode(&allSeries); err != nil {
		return nil, err
	}
	figure := newFigure("Latency against load", "Offered load (tx/s)", "p99 latency (s, logarithmic)")
	highest := 0.0
	for index, current := range allSeries {
		var points plotter.XYs
		for _, point := range current.Points {
			if point.Rate <= 0 || point.P99Ms <= 0 {
				return nil, fmt.Errorf("series %q has rate %v and p99_ms %v, expected positive values", current.Label, point.Rate, point.P99Ms)
			}
			if points = append(points, plotter.XY{X: point.Rate, Y: point.P99Ms / 1000}); point.P99Ms < infiniteLatencyMs {
				highest = max(highest, point.P99Ms/1000)
			}
		}
		slices.SortFunc(points, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
		line := &plotter.Line{XYs: points}
		line.Color, line.Width = seriesColors[index%len(seriesColors)], lineWidth
		finite := slices.DeleteFunc(slices.Clone(points), func(point plotter.XY) bool { return point.Y >= infiniteLatencyMs/1000 })
		markers := &plotter.Scatter{XYs: finite, GlyphStyle: draw.GlyphStyle{Color: line.Color, Radius: 3, Shape: draw.CircleGlyph{}}}
		figure.Add(line, markers)
		figure.Legend.Add(current.Label, line, markers)
	}
	if highest == 0 {
		return nil, errors.New("no series has a point with a finite p99_ms")
	}
	figure.X.Min, figure.X.Max, figure.Y.Min, figure.Y.Max = 0, 1.05*figure.X.Max, figure.Y.Min/2, 2*highest
	figure.Y.Scale, figure.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(listLogarithmicTicks)
	return figure, nil
}

func listLogarithmicTicks(lowest, highest float64) (ticks []plot.Tick) {
	for exponent := int(math.Floor(math.Log10(lowest))); math.Pow10(exponent) <= highest; exponent++ {
		for _, factor := range []float64{1, 2, 5} {
			if value := factor * math.Pow10(exponent); value >= lowest && value <= highest {
				ticks = append(ticks, plot.Tick{Value: value, Label: fmt.Sprint(value)})
			}
		}
	}
	return ticks
}
