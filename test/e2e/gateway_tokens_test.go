package e2e

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

func TestLimitedGatewayTokenNeitherEndsNorSeesThePaymentsOfOthers(t *testing.T) {
	t.Parallel()
	p := startPayer(t, latestRelease)
	payer, payee, outsider := deriveAddress(1), deriveAddress(2), deriveAddress(3)
	parties := newGatewayProcess(t, append(listKeyFlags(t, 1, 2), "--home", p.home)...).start()
	other := newGatewayProcess(t, append(listKeyFlags(t, 3), "--home", p.home)...).start()
	limited := newGatewayProcess(t, append(listKeyFlags(t, 1, 2, 3), "--home", p.home)...)
	tokensPath := limited.command.Arguments[slices.Index(limited.command.Arguments, "--client-tokens")+1]
	limit, err := credentials.ParseAccountLimit([]string{outsider.String()})
	require.NoError(t, err)
	_, err = credentials.RevokeTokens(tokensPath, "test")
	require.NoError(t, err)
	require.NoError(t, credentials.RegisterGrant(tokensPath, gatewayProcessToken, credentials.Grant{Client: "limited", Scopes: credentials.ScopeSubmit, Accounts: limit}))
	limited.start()

	pay := func(id string) jsonObject { return newGatewayPayment(id, payer, payee, "EUR", "5") }
	parties.requireAnswer(`200 .*"reserved".*"paid".*"failed".*"paid"`, "/v1/batch", jsonObject{"requests": []jsonObject{
		{"reserve": pay("id-1").with("duration_ms", 600_000, "hash_lock", protocol.Hash(sha256.Sum256([]byte{7})))},
		{"pay": pay("id-2")}, {"cancel": jsonObject{"from": payer, "payment_id": "id-3"}}, {"pay": pay("own").with("to", outsider)},
	}})
	end := jsonObject{"account": outsider, "payer": payer, "payment_id": "id-1"}
	for _, g := range []*gatewayProcess{limited, other} {
		g.requireAnswer("404", "/v1/holds/settle", end.with("asset", "EUR", "amount", "999"))
		g.requireAnswer("404", "/v1/holds/settle", end.with("preimage", "08"))
		g.requireAnswer("404", "/v1/holds/reject", end.with("message_digest", protocol.Hash{1}))
	}
	limited.requireAnswer("404", "/v1/holds/settle", end.with("preimage", "07"))

	statusPath := fmt.Sprintf("/v1/payments?payer=%s&to=%s&asset=EUR&amount=5&payment_id=", payer, outsider)
	collectAnswers := func(id string) string {
		status := limited.requireAnswer(`200 {"status":"unknown"`, statusPath+id, nil)
		refusal := limited.requireAnswer("404", "/v1/returns", newGatewayPayment("return", outsider, payer, "EUR", "1").with("original_payment_id", id))
		return strings.ReplaceAll(string(status)+string(refusal), id, "")
	}
	expected := collectAnswers("id-unused")
	for _, id := range []string{"id-1", "id-2", "id-3"} {
		require.Equal(t, expected, collectAnswers(id), id)
	}
	limited.requireAnswer(`200 {"status":"paid"`, statusPath+"own", nil)
	other.requireAnswer(`200 {"status":"settled"`, "/v1/holds/settle", end.with("preimage", "07"))
}

func TestGatewaySendsEachNodeItsOwnToken(t *testing.T) {
	t.Parallel()
	c, founders := foundConsortium(t, 2, latestRelease)
	rejecting, accepting := founders[0].apiAddress, founders[1].apiAddress
	g := newGatewayProcess(t, append(listKeyFlags(t, 1), "--genesis", c.genesis.Hash().String(), "--node", rejecting+","+accepting,
		"--token-file", writeLines(t, "revoked"), "--node-token", accepting+"="+writeLines(t, consortiumToken))...).start()
	g.requireAnswer(`200 {"status":"paid"`, "/v1/payments", newGatewayPayment("a", deriveAddress(1), deriveAddress(2), "X0", "1"))
	g.requireAnswer(`422 {"status":"failed"`, "/v1/payments", newGatewayPayment("b", deriveAddress(1), deriveAddress(2), "X0", "9999999"))
	g.requireAnswer(`200 .*"type":"debit"`, "/v1/events?cursor=1", nil)
}
