package main

import (
	"strconv"

	"github.com/spf13/cobra"

	"nerova.example/ledger/internal/platform/csvfile"
)

// csvFlagNames lists the flags of addCSVFlags.
var csvFlagNames = []string{"decimal-separator", "ignore-column", "expect-total", "expect-rows"}

// addCSVFlags returns options that lack only the assets.
func addCSVFlags(command *cobra.Command) *csvfile.Options {
	options, flags := &csvfile.Options{}, command.Flags()
	flags.StringVar(&options.DecimalSeparator, "decimal-separator", "", "`character` before the decimals in the file, . or , (needed for amounts such as 1,234)")
	flags.StringArrayVar(&options.IgnoredColumns, "ignore-column", nil, "`name` of a column that is not read; any other unknown column is an error; repeatable")
	flags.StringArrayVar(&options.ExpectedTotals, "expect-total", nil, "`sum` that the file must have, such as 1234.50, or EUR=1234.50 once for each asset")
	flags.Func("expect-rows", "`count` of rows that the file must have, without headers and totals", func(text string) error {
		rowCount, err := strconv.Atoi(text)
		options.ExpectedRowCount = &rowCount
		return err
	})
	return options
}
