// Command iso20022 writes a large ISO 20022 message to standard output, for measure.sh.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"

	"nerova.example/ledger/internal/iso20022/isotest"
)

func main() {
	count := flag.Int("count", 100_000, "number of transactions")
	messageType := flag.String("type", "pain.001", "pain.001, pacs.008 or pacs.002")
	label := flag.String("label", "A", "prefix of the MsgId and of every identifier")
	flag.Parse()
	payments := make([]isotest.Payment, *count)
	for index := range payments {
		payments[index] = isotest.Payment{EndToEndID: fmt.Sprint(*label, "-", index), Amount: "0.01", Remittance: fmt.Sprint("Invoice ", index)}
	}
	formats := map[string]func(string, ...isotest.Payment) string{
		"pain.001": isotest.FormatPayments, "pacs.008": isotest.FormatCreditTransfer,
		"pacs.002": func(_ string, payments ...isotest.Payment) string {
			return isotest.FormatStatus("ACCP", "", payments...)
		},
	}
	if formats[*messageType] == nil {
		log.Fatalf("-type is %q, expected pain.001, pacs.008 or pacs.002", *messageType)
	} else if _, err := os.Stdout.WriteString(formats[*messageType](*label, payments...)); err != nil {
		log.Fatal(err)
	}
}
