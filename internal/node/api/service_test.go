package api_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/ledger/genesis"
	"nerova.example/ledger/internal/ledger/rules"
	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

func TestSubmitAndReadWithJSON(t *testing.T) {
	t.Parallel()
	f, address := newFixture(t, nil), protocol.Address{1}
	f.StartCommitting(5*time.Millisecond, apitest.BlockOptions{Writes: []trie.Entry{genesis.NewBalanceEntry(address, 0, protocol.NewAmount(70))}})
	transaction := f.SignTransfers(1)[0]
	statusCode, response := postJSON(t, f.baseURL, "Submit", fmt.Sprintf(`{"transaction": %q}`, base64.StdEncoding.EncodeToString(transaction.Bytes())))
	require.Equal(t, http.StatusOK, statusCode)
	require.Subset(t, response, map[string]any{"transaction_id": transaction.ID().String(), "result_code": "succeeded", "index": 0.0})
	encoded, err := base64.StdEncoding.DecodeString(response["receipt"].(string))
	require.NoError(t, err)
	receipt, err := codec.Decode(encoded, protocol.ReadReceipt)
	require.NoError(t, err)
	require.NoError(t, receipt.VerifyInclusion())

	_, response = postJSON(t, f.baseURL, "GetBalance", fmt.Sprintf(`{"address": "%s", "min_height": 3}`, address))
	require.Equal(t, "70", response["amount"])
	_, response = postJSON(t, f.baseURL, "GetStatus", `{}`)
	require.Subset(t, response, map[string]any{"mode": "voting", "genesis_hash": f.Genesis.String()})
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	for _, testCase := range []struct{ method, body, expected string }{
		{"GetStatus", ``, "request body is empty"},
		{"Submit", `{}`, "malformed"},
		{"Submit", `{"transaction": "?"}`, "invalid value for bytes field"},
		{"GetBalance", `{"address": "alice"}`, `does not start with "nrv"`},
		{"GetBalance", `{"asset": 1}`, `unknown field "asset"`},
	} {
		statusCode, response := postJSON(t, f.baseURL, testCase.method, testCase.body)
		require.Equal(t, http.StatusBadRequest, statusCode)
		require.Contains(t, response["message"], testCase.expected)
	}
}

func TestBatchReturnsPartialOutcomesAtItsTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	transfers := f.encodeTransfers(2)
	_, err := f.service.Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: transfers[0], TimeoutMs: 1})
	require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(err))
	f.CommitBlock(apitest.BlockOptions{})
	response, err := f.service.SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{
		Transactions: [][]byte{transfers[1], {1, 2}, transfers[0]}, TimeoutMs: 1,
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{0}, response.GetPendingEntryIndexes())
	refusal, receipt := response.GetOutcomes().GetRefusals()[0], response.GetOutcomes().GetBlocks()[0].GetReceipts()[0]
	require.Equal(t, []any{uint64(1), "malformed", false}, []any{refusal.GetEntryIndex(), refusal.GetCode(), refusal.GetIsRetryable()})
	require.Equal(t, []any{uint64(2), "succeeded"}, []any{receipt.GetEntryIndex(), receipt.GetResultCode()})

	_, err = f.service.WaitForReceipts(t.Context(), &nerovav1.WaitForReceiptsRequest{TransactionIds: []string{f.SignTransfers(1)[0].ID().String()}, TimeoutMs: 1})
	require.NoError(t, err)
	f.CommitBlock(apitest.BlockOptions{})
	require.Zero(t, f.node.CountPending())
	f.waitUntilMemoryIsReleased()
}

func TestUpgradeStatusNamesTheHeightOfItsSchedule(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	header := f.CommitBlock(apitest.BlockOptions{}).Header
	f.node.SetBehavior(apitest.Behavior{StatusLag: 1})
	status, err := f.service.GetUpgradeStatus(t.Context(), &nerovav1.GetUpgradeStatusRequest{})
	require.NoError(t, err)
	require.Equal(t, header.Height, status.GetHeight())
}

func TestUpgradeStatusTalliesTheLeadingDigest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	header := f.CommitBlock(apitest.BlockOptions{}).Header
	getStatus := func(schedule rules.Schedule, digests ...byte) *nerovav1.GetUpgradeStatusResponse {
		f.node.SetBehavior(apitest.Behavior{EditSystem: func(system *rules.System) {
			system.Schedule, system.Signals = schedule, map[protocol.PublicKey]*protocol.Signal{}
			for index, digest := range digests {
				versions := []protocol.VersionDigest{{Version: 2, Digest: protocol.Hash{digest}}}
				system.Signals[system.Validators.At(index).PublicKey] = &protocol.Signal{Versions: versions}
			}
		}})
		status, err := f.service.GetUpgradeStatus(t.Context(), &nerovav1.GetUpgradeStatusRequest{})
		require.NoError(t, err)
		return status
	}
	status := getStatus(rules.Schedule{}, 9, 1, 1, 1)
	require.Equal(t, protocol.Hash{1}.String(), status.GetRulesDigest())
	require.Equal(t, []uint64{3, 5, 2, 0},
		[]uint64{status.GetReadyPower(), status.GetRequiredPower(), status.GetMissingPower(), status.GetEstimatedTimeMs()})
	var operators []string
	for _, operator := range status.GetOperators() {
		operators = append(operators, fmt.Sprint(operator.GetOperator(), " ", operator.GetReadyPower(), operator.GetMismatchedPower()))
	}
	require.Equal(t, []string{"operator-0 1 1", "operator-1 2 0", "operator-2 0 0"}, operators)

	status = getStatus(rules.Schedule{Height: 21}, 1, 1, 1, 1, 1, 1)
	require.Equal(t, []uint64{0, 21, header.TimeMs + 20_000},
		[]uint64{status.GetMissingPower(), status.GetScheduledHeight(), status.GetEstimatedTimeMs()})
}

func TestReflectionDescribesTheService(t *testing.T) {
	t.Parallel()
	stream := grpcreflect.NewClient(newHTTP2Client(""), newFixture(t, nil).baseURL, connect.WithGRPC()).NewStream(t.Context())
	files, err := stream.FileContainingSymbol("nerova.v1.LedgerService")
	require.NoError(t, err)
	require.Equal(t, "nerova/v1/ledger.proto", files[0].GetName())
}

type failingNode struct{ *apitest.Node }

func (failingNode) ReadTransitions(uint64, int) ([]protocol.Checkpoint, error) {
	return nil, errors.New("read /private/path")
}

func (failingNode) ProveKey(context.Context, protocol.Hash, uint64) (*trie.Proof, *protocol.CertifiedHeader, error) {
	panic("/private/path")
}

func TestInternalErrorsAreHidden(t *testing.T) {
	t.Parallel()
	server := apitest.StartServer(t, failingNode{apitest.NewNetwork(t, 4).AddNode()})
	for _, method := range []string{"GetTransitions", "GetAssets"} {
		statusCode, response := postJSON(t, "http://"+server.Address, method, `{}`)
		require.Equal(t, http.StatusInternalServerError, statusCode)
		require.NotContains(t, response["message"], "private")
	}
}
