package csvfile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	paymentrecord "nerova.example/ledger/protocol/record"
)

func TestReadIDs(t *testing.T) {
	for _, text := range []string{
		"INV-1\n\"a,b\"\n007\n", "\uFEFFINV-1\r\n\r\n\"a,b\"\r\n 007", "Payment ID\nINV-1\n\"a,b\"\n007\n", "INV-1\r\"a,b\"\r007\r",
		"Paid \"May\"\namount;payment_id\n1,50;INV-1\n;\n2;a,b\n3;007\n",
	} {
		ids, err := ReadIDs(strings.NewReader(text), "payment_id", paymentrecord.ValidateID)
		require.NoError(t, err, text)
		require.Equal(t, []string{"INV-1", "a,b", "007"}, ids, text)
	}
	for text, expected := range map[string]string{
		"invoice,amount\nINV-1,5\n": "line 1: row has more cells", "INV-1;5\n": "line 1: row has more cells", "payment_id\na,b\n": "line 2: row has more cells",
		"to,payment_id\nx,\n": "line 2: payment ID is empty", "a\n1.23457E+15\n": "line 2: payment ID \"1.23457E+15\" is a number", "\"a\nb\"\n": "line break",
	} {
		_, err := ReadIDs(strings.NewReader(text), "payment_id", paymentrecord.ValidateID)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestCreationTimeColumn(t *testing.T) {
	const header, midnightMs = "to;amount;Created At\n$A;5;", 1_799_366_400_000
	for cell, expected := range map[string]uint64{
		"": 0, "2027-01-08": midnightMs, "08.01.2027": midnightMs, "2027/01/08": midnightMs, "2027-01-08 01:00:00.5+01:00": midnightMs + 500,
	} {
		rows, err := readAll(header+cell+"\n", euroOptions)
		require.NoError(t, err, cell)
		require.Equal(t, expected, rows[0].CreatedMs, cell)
	}
	for _, cell := range []string{"01/08/2027", "2027-01-08 17:00", "46395", "1970-01-01"} {
		requireRefusals(t, []readingCase{{header + cell + "\n", euroOptions, "line 2: creation time is"}})
	}
}
