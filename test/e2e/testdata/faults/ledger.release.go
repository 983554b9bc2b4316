package release

import (
	"os"
	"path/filepath"

	"nerova.example/ledger/internal/ledger/rules/rulestest"
)

// Fault is the name under which this build was started.
var Fault = filepath.Base(os.Args[0])

func init() {
	switch Fault {
	case "wrong-result":
		for index := range definitions {
			definitions[index] = rulestest.AddDefect(definitions[index], 666)
		}
	case "inflation":
		for index := range definitions {
			definitions[index] = rulestest.AddInflation(definitions[index], 666)
		}
	case "wrong-latest-version":
		definitions[Number-1].WriteBalance = definitions[0].WriteBalance
	}
}
