package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/gateway"
	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/protocol"
)

func TestFalseRefusalOfTheFirstNodeBlocksNoPayment(t *testing.T) {
	refusals := map[string]*protocol.Refusal{"sender's limit": {Code: protocol.RefusalOverloaded, IsTransactionSpecific: true, RetryAfter: 10 * time.Millisecond}}
	for _, code := range []protocol.RefusalCode{
		protocol.RefusalMalformed, protocol.RefusalOversized, protocol.RefusalInvalidSignature, protocol.RefusalWrongNetwork, protocol.RefusalExpired,
		protocol.RefusalExpiryTooFar, protocol.RefusalFeatureNotActive, protocol.RefusalUnknownSender, protocol.RefusalUnknownAsset, protocol.RefusalOverloaded,
		protocol.RefusalUnavailable, protocol.RefusalUnknown, protocol.RefusalPruned, protocol.RefusalNotIndexed, protocol.RefusalPermissionDenied,
	} {
		refusals[string(code)] = protocol.NewRefusal(code, "a false claim")
	}
	for name, refusal := range refusals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGateway(t, gateway.Config{}, apitest.Behavior{})
			g.node.SetBehavior(apitest.Behavior{Refusal: refusal})
			g.network.StartCommitting(50*time.Millisecond, apitest.BlockOptions{})
			require.Regexp(t, `^200 {"status":"paid"`, g.call("/v1/payments", validPayment))
		})
	}
}

func TestRefusalOfEveryNodeIsReported(t *testing.T) {
	behavior := apitest.Behavior{Refusal: protocol.NewRefusal(protocol.RefusalUnknownAsset, "a claim")}
	g := startGateway(t, gateway.Config{}, behavior, behavior)
	g.node.SetBehavior(behavior)
	require.Regexp(t, `^202 {"status":"unknown".*"reason":"unknown_asset"`, g.call("/v1/payments", validPayment))
}
