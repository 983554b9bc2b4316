package gateway

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/client"
)

func TestPaidOutcomeReportsTheKeyOfRelease4(t *testing.T) {
	result := client.PaymentResult{Resolution: client.Resolution{Status: client.PaymentPaid}}
	expected := Outcome{Status: StatusPaid, IsAsRequested: true}
	require.Equal(t, expected, convertPaymentResult(result, nil))

	result.Release4KeyError = errors.New("the cancel has no receipt")
	expected.Message = "the cancel has no receipt"
	require.Equal(t, expected, convertPaymentResult(result, nil))

	result.Release4KeyError = client.ErrPaidByRelease4Too
	expected.Reason, expected.Message = ReasonPaidTwice, client.ErrPaidByRelease4Too.Error()
	require.Equal(t, expected, convertPaymentResult(result, nil))
}
