package main

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/payments/batch"
)

func TestFailedRowDoesNotHideAConflict(t *testing.T) {
	report := paymentFileReport{Summary: batch.Summary{RowCount: 2, FailedCount: 1, ConflictCount: 1}}
	require.Equal(t, exitConflict, selectExitCode(report.addClosedRows(report.explainRunError(nil), errors.New("conflict"))))
}
