// Command gateway starts `nerova gateway` with the flags after "--", and sends it an open-loop load over TLS.
// The network must be a test network with twice -accounts funded accounts. docs/gateway.md has the results.
//
//	pay      pay from the first half of the accounts to the second
//	reserve  reserve likewise, and measure until the payer's feed shows the settlement
//	settle   be the payees' bank, which settles each hold that its feed shows
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"nerova.example/ledger/client"
	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/internal/platform/keyfile"
	"nerova.example/ledger/internal/testnet/devnet/process"
	"nerova.example/ledger/internal/testnet/loadgen"
	"nerova.example/ledger/protocol"
)

var (
	gatewayCommand = flag.String("command", "bin/nerova", "command that runs nerova, such as \"taskset -c 0-3 bin/nerova\"")
	listenAddress  = flag.String("listen-address", "127.0.0.1:7410", "address of the gateway")
	accountCount   = flag.Int("accounts", 100, "number of accounts of each bank")
	rate           = flag.Int("rate", 10_000, "payments or holds a second")
	duration       = flag.Duration("duration", 20*time.Second, "length of the measured load")
	warmUp         = flag.Duration("warm-up", 3*time.Second, "length of the load before that")
	batchInterval  = flag.Duration("batch-interval", 0, "collect the requests of this long in one batch; 0 sends each alone")
	http2Count     = flag.Int("http2-connections", 20, "number of HTTP/2 connections")
	http1Count     = flag.Int("http1-connections", 0, "use HTTP/1.1 with a pool of this many connections; the warm-up must suffice to open them")
)

// bank is a client of its own gateway.
type bank struct {
	gateway                    *process.Process
	clients                    []*connectionPool
	callCount, repetitionCount atomic.Uint64
	token                      string
	payers, payees             []protocol.Address
}

func main() {
	flag.Parse()
	role := flag.Arg(0)
	run := map[string]func(*bank, context.Context) error{"pay": (*bank).measurePayments, "reserve": (*bank).measureHolds, "settle": (*bank).settleHolds}[role]
	if run == nil || flag.Arg(1) != "--" {
		log.Fatalf("the arguments are %q, expected pay, reserve or settle, then -- and the gateway's flags", flag.Args())
	} else if err := runBank(role == "settle", flag.Args()[2:], run); err != nil {
		log.Fatal(err)
	}
}

func runBank(isPayee bool, gatewayFlags []string, run func(*bank, context.Context) error) error {
	directory, err := os.MkdirTemp("", "bench-gateway-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	b := &bank{token: credentials.GenerateToken()}
	fileFlags, tlsConfig, err := b.writeFiles(directory, isPayee)
	if err != nil {
		return err
	}
	words := append(append(strings.Fields(*gatewayCommand), "gateway", "--listen-address", *listenAddress), append(fileFlags, gatewayFlags...)...)
	logPath := filepath.Join(directory, "gateway.log")
	if b.gateway, err = process.Start(process.Command{Path: words[0], Arguments: words[1:], LogPath: logPath}); err != nil {
		return err
	}
	b.clients = newClients(tlsConfig)
	ctx, cancel := context.WithCancel(context.Background())
	if err = b.waitUntilReady(ctx); err == nil {
		err = run(b, ctx)
	}
	cancel()
	for _, connections := range b.clients {
		connections.CloseIdleConnections()
	}
	if err = errors.Join(err, b.gateway.Stop(time.Minute)); err != nil {
		text, _ := os.ReadFile(logPath)
		return fmt.Errorf("%w; the gateway's output ends with:\n%s", err, text[max(0, len(text)-500):])
	}
	return nil
}

// maxStreamsPerConnection is the gateway's limit.
const maxStreamsPerConnection = 1000

// connectionPool queues the requests that its connections cannot carry. HTTP2Config.StrictMaxConcurrentRequests cannot
// replace that: with it, a connection stalls once many requests wait. See journal/gateway.md.
type connectionPool struct {
	http.Client
	slots *semaphore.Weighted
}

func newClients(tlsConfig *tls.Config) (clients []*connectionPool) {
	if *http1Count > 0 {
		transport := &http.Transport{TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: *http1Count, MaxConnsPerHost: *http1Count}
		return []*connectionPool{{http.Client{Transport: transport}, semaphore.NewWeighted(int64(*http1Count))}}
	}
	for range *http2Count {
		transport := &http.Transport{TLSClientConfig: tlsConfig.Clone(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
		clients = append(clients, &connectionPool{http.Client{Transport: transport}, semaphore.NewWeighted(maxStreamsPerConnection)})
	}
	return clients
}

func (b *bank) writeFiles(directory string, isPayee bool) (flags []string, _ *tls.Config, _ error) {
	tokens, certificate, certificateKey := filepath.Join(directory, "tokens"), filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
	flags = []string{"--client-tokens", tokens, "--tls-certificate", certificate, "--tls-key", certificateKey}
	err := errors.Join(credentials.RegisterToken(tokens, "benchmark", b.token), credentials.CreateCertificate(certificate, certificateKey, []string{"127.0.0.1"}))
	for index := range uint64(*accountCount) {
		key, payeeKey := loadgen.DeriveKey(index), loadgen.DeriveKey(uint64(*accountCount)+index)
		b.payers, b.payees = append(b.payers, key.PublicKey().Address()), append(b.payees, payeeKey.PublicKey().Address())
		if isPayee {
			key = payeeKey
		}
		path := filepath.Join(directory, fmt.Sprint(index, ".key"))
		flags, err = append(flags, "--key", path), errors.Join(err, keyfile.Create(path, key))
	}
	tlsConfig, tlsError := client.LoadTLSConfig(certificate)
	return flags, tlsConfig, errors.Join(err, tlsError)
}

func (b *bank) waitUntilReady(ctx context.Context) (err error) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && !b.gateway.HasExited(); time.Sleep(100 * time.Millisecond) {
		if err = b.call(ctx, "/readyz", nil, nil); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the gateway is not ready: %w", err)
}
