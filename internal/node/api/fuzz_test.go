package api_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/node/api/apitest"
	"nerova.example/ledger/internal/nodeinfo"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/protocol"
)

// FuzzRequest requires that no request body causes a panic or an internal error, or leaks quota.
func FuzzRequest(f *testing.F) {
	target := newFixture(f, nil)
	target.CommitBlock(apitest.BlockOptions{NextVersion: 2})
	methods := nerovav1.File_nerova_v1_ledger_proto.Services().Get(0).Methods()
	batch, err := proto.Marshal(&nerovav1.SubmitBatchRequest{Transactions: target.encodeTransfers(2)})
	require.NoError(f, err)
	for index := range methods.Len() {
		f.Add(uint8(index), false, batch)
		f.Add(uint8(index), true, []byte(`{}`))
		f.Add(uint8(index), true, []byte(`{"transaction_ids":["`+target.SignTransfers(1)[0].ID().String()+`"]}`))
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, isJSON bool, body []byte) {
		method, format := methods.Get(int(methodIndex)%methods.Len()), "proto"
		if isJSON {
			format = "json"
		}
		if method.IsStreamingServer() {
			format, body = "connect+"+format, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodPost,
			"http://localhost/nerova.v1.LedgerService/"+string(method.Name()), bytes.NewReader(body))
		request.ProtoMajor = 2
		request.Header.Set("Content-Type", "application/"+format)
		recorder := httptest.NewRecorder()
		target.server.ServeRequest(recorder, request)
		require.NotEqual(t, http.StatusInternalServerError, recorder.Code)
		require.NotContains(t, recorder.Body.String(), `"code":"internal"`)
		// Only a transaction may outlive its call.
		require.Zero(t, target.node.CountWatched())
		target.node.DeliverToPending(nodeinfo.Outcome{Refusal: protocol.NewRefusal(protocol.RefusalExpired, "test")})
		require.Zero(t, target.getChargedMemory())
	})
}
