package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"

	"nerova.example/ledger/internal/testnet/sim"
)

func mergeSummaries() (merged sim.Summary, err error) {
	for _, path := range flag.Args() {
		data, err := os.ReadFile(path)
		if err != nil {
			return merged, err
		}
		var summary sim.Summary
		if err := json.Unmarshal(data, &summary); err != nil {
			return merged, fmt.Errorf("parse summary %s: %w", path, err)
		}
		merged.Merge(summary)
	}
	return merged, nil
}
