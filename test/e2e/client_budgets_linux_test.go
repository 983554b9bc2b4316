package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/testnet/loadgen"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
	"nerova.example/ledger/protocol"
)

var (
	budgetRelease  = flag.Int("budget-release", latestRelease, "release of the node in the tests of client budgets")
	budgetDuration = flag.Duration("budget-duration", 3*time.Second, "duration of each load in the tests of client budgets")
)

const (
	heavyClientToken = "heavy"
	// maxAddedMemorySize is how much a limitedNode may allocate after its start.
	maxAddedMemorySize = 1536 << 20
	maxDescriptorCount = 256
)

// limitedNode is the only validator of its network, with little memory and few descriptors.
type limitedNode struct {
	*member
	t     *testing.T
	nonce uint64
}

func startLimitedNode(t *testing.T) *limitedNode {
	_, validators := foundConsortium(t, 1, 3)
	n := &limitedNode{member: validators[0], t: t}
	require.NoError(t, credentials.RegisterToken(filepath.Join(n.home, "tokens"), heavyClientToken, heavyClientToken))
	n.stop()
	n.start(*budgetRelease)
	waitUntilCurrent("voting", n.member)
	for resource, limit := range map[int]uint64{unix.RLIMIT_DATA: n.readProcessStatus().VmData + maxAddedMemorySize, unix.RLIMIT_NOFILE: maxDescriptorCount} {
		require.NoError(t, unix.Prlimit(n.process.ID(), resource, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	}
	return n
}

func (n *limitedNode) readProcessStatus() procfs.ProcStatus {
	process, err := procfs.NewProc(n.process.ID())
	require.NoError(n.t, err)
	status, err := process.NewStatus()
	require.NoError(n.t, err)
	return status
}

func (n *limitedNode) signOperation(operation protocol.Operation, keys ...*protocol.PrivateKey) *protocol.Transaction {
	var signers []protocol.PublicKey
	for _, key := range keys {
		signers = append(signers, key.PublicKey())
	}
	n.nonce++
	transaction, err := protocol.NewBody(n.genesis.Hash(), uint64(time.Now().Add(4*time.Minute).UnixMilli()), n.nonce, operation, signers...).Sign(keys...)
	require.NoError(n.t, err)
	return transaction
}

func (n *limitedNode) signTransfers(count int) (encoded [][]byte) {
	key := loadgen.DeriveKey(1)
	for range count {
		encoded = append(encoded, n.signOperation(protocol.Transfer{To: protocol.Address{1}, Amount: protocol.NewAmount(1)}, key).Bytes())
	}
	return encoded
}

type tokenTransport struct {
	*http.Transport
	token string
}

func (c tokenTransport) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.token)
	return c.RoundTrip(request)
}

// newTransport speaks HTTP/2. With a windowSize of 0, it has the default receive window.
func (n *limitedNode) newTransport(token string, windowSize int) tokenTransport {
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowSize}, MaxConnsPerHost: 4}
	transport.Protocols.SetUnencryptedHTTP2(true)
	n.t.Cleanup(transport.CloseIdleConnections)
	return tokenTransport{transport, token}
}

// newGRPCClient has the default receive limit of the gRPC libraries.
func (n *limitedNode) newGRPCClient() nerovav1connect.LedgerServiceClient {
	return nerovav1connect.NewLedgerServiceClient(n.newTransport(consortiumToken, 0), "http://"+n.apiAddress, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
}

// repeatCalls keeps callCount calls open until ctx ends, and obeys the delay after a refusal.
func (n *limitedNode) repeatCalls(ctx context.Context, callCount int, method string, message proto.Message, readsReplies bool) {
	encoded, _ := proto.Marshal(message)
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	transport := n.newTransport(heavyClientToken, map[bool]int{false: 1}[readsReplies])
	var group sync.WaitGroup
	defer group.Wait()
	for range callCount {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.apiAddress+"/nerova.v1.LedgerService/"+method, bytes.NewReader(body))
				request.Header.Set("Content-Type", "application/grpc")
				response, err := transport.Do(request)
				if err != nil {
					continue
				} else if !readsReplies {
					<-ctx.Done()
				}
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
		})
	}
}

// holdConnections sends text on each of more connections than the node has descriptors.
func (n *limitedNode) holdConnections(ctx context.Context, text string) {
	for range 4 * maxDescriptorCount {
		if connection, err := new(net.Dialer).DialContext(ctx, "tcp", n.apiAddress); err == nil {
			defer connection.Close()
			_, _ = io.WriteString(connection, text)
		}
	}
	<-ctx.Done()
}

func TestHeavyClientNeitherEndsALimitedNodeNorDisplacesAnotherClient(t *testing.T) {
	t.Parallel()
	for name, prepareLoad := range map[string]func(*limitedNode) func(context.Context){
		"none": func(*limitedNode) func(context.Context) { return func(context.Context) {} },
		"empty entries": func(n *limitedNode) func(context.Context) {
			request := &nerovav1.SubmitBatchRequest{Transactions: make([][]byte, 2_000_000)}
			return func(ctx context.Context) { n.repeatCalls(ctx, 100, "SubmitBatch", request, true) }
		},
		"copies of a batch": func(n *limitedNode) func(context.Context) {
			request := &nerovav1.SubmitBatchRequest{Transactions: n.signTransfers(10_000)}
			return func(ctx context.Context) { n.repeatCalls(ctx, 1000, "SubmitBatch", request, true) }
		},
		"unread replies": func(n *limitedNode) func(context.Context) {
			request := &nerovav1.SubmitBatchRequest{Transactions: make([][]byte, 10_000)}
			return func(ctx context.Context) { n.repeatCalls(ctx, 2200, "SubmitBatch", request, false) }
		},
		"repeated ID": func(n *limitedNode) func(context.Context) {
			id := n.signOperation(protocol.Burn{Amount: protocol.NewAmount(1)}, loadgen.DeriveKey(0)).ID().String()
			request := &nerovav1.WaitForReceiptsRequest{TransactionIds: slices.Repeat([]string{id}, 10_000), TimeoutMs: 500}
			return func(ctx context.Context) { n.repeatCalls(ctx, 7, "WaitForReceipts", request, true) }
		},
		"silent connections": func(n *limitedNode) func(context.Context) {
			return func(ctx context.Context) { n.holdConnections(ctx, "") }
		},
		"idle connections": func(n *limitedNode) func(context.Context) {
			return func(ctx context.Context) {
				n.holdConnections(ctx, "GET /missing HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "+heavyClientToken+"\r\n\r\n")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startLimitedNode(t)
			n.requirePaymentsDuring(prepareLoad(n))
		})
	}
}

// requirePaymentsDuring pays without retries, each time after the previous receipt.
func (n *limitedNode) requirePaymentsDuring(runLoad func(context.Context)) {
	service := n.newGRPCClient()
	_, err := service.GetStatus(n.t.Context(), &nerovav1.GetStatusRequest{})
	require.NoError(n.t, err)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(n.t.Context(), *budgetDuration)
	defer cancel()
	group.Go(func() { runLoad(ctx) })
	var latencies []time.Duration
	for ctx.Err() == nil {
		startedAt := time.Now()
		response, err := service.Submit(n.t.Context(), &nerovav1.SubmitRequest{Transaction: n.signTransfers(1)[0]})
		require.NoError(n.t, err)
		require.Equal(n.t, "succeeded", response.GetResultCode())
		latencies = append(latencies, time.Since(startedAt).Round(time.Millisecond))
	}
	slices.Sort(latencies)
	n.t.Logf("peak memory %d MB; %d payments, median %s, maximum %s",
		n.readProcessStatus().VmHWM/1e6, len(latencies), latencies[len(latencies)/2], slices.Max(latencies))
}
