package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// paymentFlagNames lists the flags that decide what is paid, or whether it was paid before.
var paymentFlagNames = []string{
	fromFlag, "to", "amount", "asset", "reference", paymentIDFlag, idempotencyKeyFlag, transactionFlag, "file", "id-column", "decimal-separator", "expect-rows",
	createdAtFlag, release4IDsFlag, "payer",
}

// singleValue rejects a second, different value, of which pflag would keep the last.
type singleValue struct {
	pflag.Value
	text *string
}

func (v *singleValue) Set(text string) error {
	if v.text != nil && *v.text != text {
		return fmt.Errorf("the flag already has the value %q", *v.text)
	}
	v.text = &text
	return v.Value.Set(text)
}

// rejectRepeatedFlags applies to command and its subcommands.
func rejectRepeatedFlags(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		rejectRepeatedFlags(subcommand)
	}
	for _, name := range paymentFlagNames {
		if flag := command.Flags().Lookup(name); flag != nil {
			if _, isList := flag.Value.(pflag.SliceValue); !isList {
				flag.Value = &singleValue{Value: flag.Value}
			}
		}
	}
}
