package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func renderSVG(t *testing.T, kind, input string) (string, error) {
	t.Helper()
	inputPath, outputPath := filepath.Join(t.TempDir(), "input.json"), filepath.Join(t.TempDir(), "output.svg")
	require.NoError(t, os.WriteFile(inputPath, []byte(input), 0o600))
	if err := runCommand([]string{kind, inputPath, outputPath}); err != nil {
		return "", err
	}
	output, err := os.ReadFile(outputPath)
	return string(output), err
}

func TestUpgradePlotMarksPhasesAndActivations(t *testing.T) {
	actual, err := renderSVG(t, "upgrade", `{
		"seconds": [{"p50": 900, "p99": 1500, "count": 9}, {"p50": 900, "p99": 1e9, "count": 9}],
		"phases": [{"name": "burst 1", "rate": 700, "duration_ms": 2000}],
		"activations": [{"protocol_version": 2, "at_ms": 500}]}`)
	require.NoError(t, err)
	require.Contains(t, actual, "700 tx/s")
	require.Contains(t, actual, "version 2 activates")

	_, err = renderSVG(t, "upgrade", `{}`)
	require.ErrorContains(t, err, `"seconds" holds no transaction`)
}

func TestLoadPlotLabelsEachSeries(t *testing.T) {
	actual, err := renderSVG(t, "load", `[{"label": "baseline", "points": [{"rate": 1, "p99_ms": 900}, {"rate": 2, "p99_ms": 1e9}]}]`)
	require.NoError(t, err)
	require.Contains(t, actual, "baseline")

	_, err = renderSVG(t, "load", `[{"label": "baseline", "points": [{"rate": 1}]}]`)
	require.ErrorContains(t, err, "p99_ms 0")
}
