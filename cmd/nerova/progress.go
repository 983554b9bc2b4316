package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"nerova.example/ledger/internal/operations/datadir"
)

// newProgressReporter prints nothing for a command that ends soon.
func newProgressReporter(command *cobra.Command) datadir.ProgressFunc {
	const interval = 10 * time.Second
	startedAt, printer := time.Now(), rate.Sometimes{Interval: interval}
	return func(stage string, fraction float64) {
		if elapsed := time.Since(startedAt); elapsed >= interval {
			printer.Do(func() {
				printNotice(command, fmt.Sprintf("%s: %.1f%%, %s elapsed", stage, 100*fraction, elapsed.Round(time.Second)))
			})
		}
	}
}
