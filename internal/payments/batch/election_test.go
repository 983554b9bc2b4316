package batch

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestTwoRunsOfOneApprovalReportOneNewPayment(t *testing.T) {
	f := newFixture(t)
	f.signApproval(f.useApproval("a;1")...)
	f.leaveUnknown("a;1")
	firstDisk := f.disk
	f.useNewMachine()
	for range 2 {
		summary := f.requireRun("a;1")
		require.Equal(t, []int{0, 0, 1}, []int{summary.PaidCount, summary.NewlyPaidCount, summary.PaidByApprovalCount})
		require.Equal(t, "paid_by_approval", f.readResultColumn("status"))
	}
	f.disk, f.options.FS = firstDisk, firstDisk
	f.requireStatuses("paid", "a;1")
	f.requirePayments("a;1")
}

func TestSimultaneousRunsOfOneApprovalReportEachRowAtMostOnce(t *testing.T) {
	f, rows := newFixture(t), []string{"a;1", "b;2", "c;3"}
	f.signApproval(f.useApproval(rows...)...)
	var batches []*Batch
	for range 4 {
		f.useNewMachine()
		b, err := f.openFile(rows...)
		require.NoError(t, err)
		batches = append(batches, b)
	}
	require.NoError(t, f.runWhileCommitting(func(ctx context.Context) error {
		var group errgroup.Group
		for _, b := range batches {
			group.Go(func() error { return errors.Join(b.Run(ctx), b.Close()) })
		}
		return group.Wait()
	}))
	reporterCount := 0
	for _, b := range batches {
		summary := b.Summarize()
		require.Equal(t, len(rows), summary.PaidCount+summary.PaidByApprovalCount+summary.PaidEarlierCount)
		reporterCount += min(summary.PaidCount, 1)
	}
	require.LessOrEqual(t, reporterCount, 1)
	f.requirePayments(rows...)
}
