package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"nerova.example/ledger/protocol"
)

func TestGatewayKeepsItsOutcomesAcrossTheMigration(t *testing.T) {
	t.Parallel()
	p := startKeyedPayer(t)
	payer := deriveAddress(0)
	g := newGatewayProcess(t, append(listKeyFlags(t, 0), "--home", p.home)...).start()
	pay := func(id, amount string) jsonObject {
		return newGatewayPayment(id, payer, protocol.Address{1}, "EUR", amount)
	}
	g.requireAnswer(`200 {"status":"paid"`, "/v1/payments", pay("paid", "1"))
	g.requireAnswer(`422 {"status":"failed"`, "/v1/payments", pay("failed", "99999"))
	p.activateRecords()
	g.requireAnswer(`20. {"status":"(paid|unknown)"`, "/v1/payments", pay("paid", "1"))
	g.requireAnswer(`(422|202) {"status":"(failed|unknown)"`, "/v1/payments", pay("failed", "1"))
	g.requireAnswer(`202 {"status":"unknown".*not_migrated`, "/v1/payments", pay("new", "1"))
	g.requireAnswer(`202 {"status":"unknown".*not_migrated`, "/v1/holds", pay("hold", "1").with("duration_ms", 60_000))
	p.requireExitCode(0, "nerova account migrate --key treasury.key --no-release-4-ids")
	g.requireAnswer(`200 {"status":"paid"`, "/v1/payments", pay("paid", "1"))
	g.requireAnswer(`409 {"status":"paid"`, "/v1/cancels", jsonObject{"from": payer, "payment_id": "paid"})
	g.requireAnswer(`409 {"status":"conflict"`, "/v1/holds", pay("paid", "1").with("duration_ms", 60_000))
	g.requireAnswer(`422 {"status":"failed"`, "/v1/payments", pay("failed", "1"))
	g.requireAnswer(`422 {"status":"failed"`, "/v1/holds", pay("failed", "1").with("duration_ms", 60_000))
	g.requireAnswer(`200 {"status":"paid"`, "/v1/payments", pay("new", "1"))
	g.requireAnswer(`200 .*"available":"9998.00","held":"0.00"`, fmt.Sprintf("/v1/balances?account=%s&asset=EUR", payer), nil)
}

func TestGatewayNeitherPaysNorFailsADatedIDWhoseRecordIsPruned(t *testing.T) {
	t.Parallel()
	plan := newFastScenario(2, latestRelease)
	plan.PaymentRetentionMs = protocol.MinPaymentRetentionMs
	network, ledger := startNetwork(t, plan)
	payer := deriveAddress(1)
	g := newGatewayProcess(t, append(listKeyFlags(t, 1), "--genesis", ledger.GetGenesisHash().String(), "--node", strings.Join(network.ListEndpoints(), ","))...).start()
	createdAt := time.Now().UTC().Truncate(time.Second).Add(5 * time.Second).Format(time.RFC3339)
	pay := func(id, amount string) jsonObject {
		return newGatewayPayment(id, payer, protocol.Address{1}, "EUR", amount).with("created_at", createdAt)
	}
	g.requireAnswer(`200 .*"paid".*"failed"`, "/v1/batch", jsonObject{"requests": []jsonObject{{"pay": pay("paid", "1")}, {"pay": pay("failed", "9999999")}}})
	waitUntil(t, func() bool {
		text := g.requireAnswer(`200 {"status":"(paid|unknown)"`, fmt.Sprintf("/v1/payments?payer=%s&payment_id=paid&created_at=%s", payer, createdAt), nil)
		return strings.HasPrefix(string(text), `{"status":"unknown"`)
	})
	g.requireAnswer(`202 {"status":"unknown".*too_old`, "/v1/payments", pay("paid", "1"))
	g.requireAnswer(`202 {"status":"unknown"`, "/v1/cancels", jsonObject{"from": payer, "payment_id": "paid", "created_at": createdAt})
	g.requireAnswer(`(422|202) {"status":"(failed|unknown)"`, "/v1/payments", pay("failed", "1"))
	g.requireAnswer(`200 .*"available":"999999"`, fmt.Sprintf("/v1/balances?account=%s&asset=EUR", payer), nil)
}
