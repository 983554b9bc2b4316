package api_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"nerova.example/ledger/internal/node/api/apitest"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

func getRefusalDetail(t *testing.T, err error) *nerovav1.Refusal {
	t.Helper()
	var callError *connect.Error
	require.ErrorAs(t, err, &callError)
	require.Len(t, callError.Details(), 1, err)
	detail, err := callError.Details()[0].Value()
	require.NoError(t, err)
	return detail.(*nerovav1.Refusal)
}

func (f *fixture) postBody(sender connect.HTTPClient, path, contentType string, body io.Reader) (statusCode int, reply string) {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPost, f.baseURL+path, body)
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", contentType)
	response, err := sender.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	contents, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(contents) + response.Trailer.Get("Grpc-Message")
}

func encodeFrame(message string) io.Reader {
	return bytes.NewReader(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...))
}

func TestInvalidEntryDoesNotFailTheOtherEntries(t *testing.T) {
	t.Parallel()
	key := protocol.GenerateKey()
	f := newLimitedFixture(t, key.PublicKey().Address())
	service, own := f.newService("limited"), f.signTransfer(t, key, protocol.Address{1})
	call := f.openStream(service)
	require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: append(f.encodeTransfers(1), own.Bytes()), TransactionIds: []string{"12"}}))
	require.NoError(t, call.CloseRequest())
	f.waitForPending(1)
	f.CommitBlock(apitest.BlockOptions{})
	codes := map[uint64]string{}
	outcomes, err := receiveOutcomes(call)
	for ; err == nil; outcomes, err = receiveOutcomes(call) {
		for _, refusal := range outcomes.GetRefusals() {
			codes[refusal.GetEntryIndex()] += refusal.GetCode()
		}
		for _, block := range outcomes.GetBlocks() {
			codes[block.GetReceipts()[0].GetEntryIndex()] += "receipt"
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, map[uint64]string{0: "permission_denied", 1: "receipt", 2: "malformed"}, codes)
	require.Len(t, f.node.ListReceived(), 1)

	response, err := service.WaitForReceipts(t.Context(), &nerovav1.WaitForReceiptsRequest{TransactionIds: []string{"12", own.ID().String()}})
	require.NoError(t, err)
	require.Contains(t, response.GetOutcomes().GetRefusals()[0].GetMessage(), "transaction_ids[0]")
	require.EqualValues(t, 1, response.GetOutcomes().GetBlocks()[0].GetReceipts()[0].GetEntryIndex())
}

func TestRefusalOfACallLeavesItsTransactionsOpen(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	for index, transactions := range [][][]byte{make([][]byte, 10_001), make([][]byte, 70_000), {make([]byte, 5<<20)}} {
		call := f.openStream(f.service)
		require.NoError(t, call.Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1)}))
		f.waitForPending(index + 1)
		_ = call.Send(&nerovav1.SettleRequest{Transactions: transactions}) // Receive returns the cause of a failure.
		_, err := receiveOutcomes(call)
		detail := getRefusalDetail(t, err)
		require.Equal(t, []any{"oversized", true, true}, []any{detail.GetCode(), detail.GetWasAdmitted(), detail.GetIsOutcomeOpen()})
	}
	_, err := f.service.SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: make([][]byte, 10_001)})
	require.True(t, getRefusalDetail(t, err).GetIsOutcomeOpen())
	_, err = f.service.Submit(t.Context(), &nerovav1.SubmitRequest{Transaction: []byte{1}})
	require.False(t, getRefusalDetail(t, err).GetIsOutcomeOpen())
}

func TestErrorReplyDoesNotGrowWithTheRequest(t *testing.T) {
	t.Parallel()
	const reflectionPath = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
	f, text := newFixture(t, nil), strings.Repeat("<", 100_000)
	requireShortReply := func(path, contentType string, body io.Reader) {
		_, reply := f.postBody(newHTTP2Client(""), path, contentType, body)
		require.NotEmpty(t, reply, path)
		require.Less(t, len(reply), 16<<10, "%s as %s", path, contentType)
	}
	requireShortReply(reflectionPath, "application/grpc+json", encodeFrame(`{"file_by_filename":"`+text+`"}`))
	methods := nerovav1.File_nerova_v1_ledger_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		method, bodies := methods.Get(index), []string{`{"` + text + `":1}`}
		for fieldIndex := range method.Input().Fields().Len() {
			field, value := method.Input().Fields().Get(fieldIndex), `"`+text+`"`
			if field.IsList() {
				value = "[" + value + "]"
			}
			bodies = append(bodies, `{"`+string(field.Name())+`":`+value+`}`)
		}
		for _, body := range bodies {
			requireShortReply("/nerova.v1.LedgerService/"+string(method.Name()), "application/grpc+json", encodeFrame(body))
		}
	}
	requireShortReply(nerovav1connect.LedgerServiceGetStatusProcedure, "application/json", strings.NewReader(`{"`+text+`":1}`))
}

func TestRequestAboveTheSizeLimitIsOversized(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	for size, expectedStatus := range map[int]int{4 << 20: http.StatusOK, 4<<20 + 1: http.StatusBadRequest, 6 << 20: http.StatusBadRequest} {
		text := "{}" + strings.Repeat(" ", size-2)
		for _, body := range []io.Reader{strings.NewReader(text), io.MultiReader(strings.NewReader(text))} {
			statusCode, reply := f.postBody(http.DefaultClient, nerovav1connect.LedgerServiceGetStatusProcedure, "application/json", body)
			require.Equal(t, expectedStatus, statusCode, reply)
			require.Equal(t, expectedStatus != http.StatusOK, strings.Contains(reply, `"oversized"`), reply)
		}
	}
}

func TestJSONPartsOfABlockFitMaxMessageSize(t *testing.T) {
	t.Parallel()
	const maxSize = 128 << 10
	f := newFixture(t, nil)
	require.NoError(t, f.openStream(f.service).Send(&nerovav1.SettleRequest{Transactions: f.encodeTransfers(1500)}))
	f.waitForPending(1500)
	f.CommitBlock(apitest.BlockOptions{})
	service := nerovav1connect.NewLedgerServiceClient(newHTTP2Client(""), f.baseURL, connect.WithProtoJSON(), connect.WithReadMaxBytes(maxSize))
	stream, err := service.StreamBlocks(t.Context(), &nerovav1.StreamBlocksRequest{ToHeight: 1, MaxMessageSize: maxSize})
	require.NoError(t, err)
	resultsSize := 0
	for stream.Receive() {
		resultsSize += len(stream.Msg().GetResults())
	}
	require.NoError(t, stream.Err())
	require.Equal(t, 4+1500*protocol.ResultSize, resultsSize)
}

func TestUndecodableRequestHasARefusalDetail(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, err := f.service.SubmitBatch(t.Context(), &nerovav1.SubmitBatchRequest{Transactions: make([][]byte, 70_000)})
	detail := getRefusalDetail(t, err)
	require.Equal(t, []any{"oversized", true}, []any{detail.GetCode(), detail.GetIsOutcomeOpen()})
	for _, test := range []struct {
		path, contentType string
		body              io.Reader
		expectedCode      string
	}{
		{nerovav1connect.LedgerServiceWaitForReceiptsProcedure, "application/json", strings.NewReader(`{"transaction_ids":[` + strings.Repeat(`"",`, 70_000) + `""]}`), "oversized"},
		{nerovav1connect.LedgerServiceGetStatusProcedure, "application/json", strings.NewReader(`{"unknown":1}`), "malformed"},
		{nerovav1connect.LedgerServiceGetStatusProcedure, "application/proto", strings.NewReader("\x0a\x05"), "malformed"},
		{nerovav1connect.LedgerServiceStreamBlocksProcedure, "application/connect+json", encodeFrame(`{"to_height":1,`), "malformed"},
	} {
		_, reply := f.postBody(http.DefaultClient, test.path, test.contentType, test.body)
		require.Contains(t, reply, "nerova.v1.Refusal", test.path)
		require.Contains(t, reply, `"`+test.expectedCode+`"`, test.path)
	}
}

func TestCallThatEndsBeforeItsHandlerIsNoServerError(t *testing.T) {
	target := newFixture(t, nil)
	expiredContext, cancel := context.WithDeadline(t.Context(), time.Time{})
	defer cancel()
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	methods := nerovav1.File_nerova_v1_ledger_proto.Services().Get(0).Methods()
	for expectedCode, ctx := range map[connect.Code]context.Context{
		connect.CodeDeadlineExceeded: expiredContext, connect.CodeCanceled: canceledContext,
	} {
		for index := range methods.Len() {
			if methods.Get(index).IsStreamingServer() {
				continue
			}
			path := "/nerova.v1.LedgerService/" + string(methods.Get(index).Name())
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+path, strings.NewReader("{}"))
			request.Header.Set("Content-Type", "application/json")
			recorder := httptest.NewRecorder()
			target.server.ServeRequest(recorder, request)
			require.Contains(t, recorder.Body.String(), `"code":"`+expectedCode.String()+`"`, path)
		}
	}
}
