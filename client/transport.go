package client

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpproxy"

	"nerova.example/ledger/proto/nerova/v1/nerovav1connect"
)

// These timeouts only release the resources of a failed connection. Failover
// happens earlier, after Config.HedgeDelay.
const (
	dialTimeout  = 5 * time.Second
	pingInterval = 15 * time.Second
	pingTimeout  = 10 * time.Second
	idleTimeout  = 30 * time.Second
)

// maxIdleConnections per node covers the concurrent calls of a pollingCall over HTTP/1.1.
const maxIdleConnections = 128

// maxHTTP2FrameSize arrives within pingInterval at the 32 kbit/s of minBytesPerTimeout. net/http counts
// only a whole frame as activity, and the reply to a ping would wait behind the rest of the response.
const maxHTTP2FrameSize = 48 << 10

// transports holds the connections of a client.
type transports struct {
	// standard uses HTTP/2 if TLS negotiates it, and otherwise HTTP/1.1.
	standard *http.Transport
	// cleartext uses HTTP/2 without TLS, which nothing negotiates.
	cleartext *http.Transport
}

func newTransports(tlsConfig *tls.Config) transports {
	t := transports{standard: newTransport(tlsConfig), cleartext: newTransport(nil)}
	t.standard.Protocols.SetHTTP1(true)
	t.standard.Protocols.SetHTTP2(true)
	t.cleartext.Protocols.SetUnencryptedHTTP2(true)
	// http.ProxyFromEnvironment would read the variables only once in a process.
	findProxy := httpproxy.FromEnvironment().ProxyFunc()
	t.standard.Proxy = func(request *http.Request) (*url.URL, error) { return findProxy(request.URL) }
	return t
}

func (t transports) closeIdleConnections() {
	t.standard.CloseIdleConnections()
	t.cleartext.CloseIdleConnections()
}

func newTransport(tlsConfig *tls.Config) *http.Transport {
	return &http.Transport{
		Protocols:           new(http.Protocols),
		MaxIdleConnsPerHost: maxIdleConnections,
		DialContext:         dialMeteredConnection,
		TLSClientConfig:     tlsConfig.Clone(),
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: maxHTTP2FrameSize, SendPingTimeout: pingInterval, PingTimeout: pingTimeout, WriteByteTimeout: pingTimeout,
		},
	}
}

// httpClient sends the requests of one endpoint. It follows no redirect.
type httpClient struct {
	transports transports
	// cleartextTransport is the one that has carried a unary call without TLS, or nil.
	cleartextTransport atomic.Pointer[http.Transport]
	token              string
	roundTrip          roundTripMeter
}

// Do implements connect.HTTPClient.
func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	request = request.Clone(c.roundTrip.traceRequest(request.Context()))
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	isStream := strings.HasSuffix(request.URL.Path, nerovav1connect.LedgerServiceSettleProcedure)
	if isStream {
		request.Body = &wholeMessageReader{ReadCloser: request.Body}
	}
	switch {
	case request.URL.Scheme == "https":
		return c.transports.standard.RoundTrip(request)
	case isStream:
		return c.transports.cleartext.RoundTrip(request)
	default:
		return c.sendCleartext(request)
	}
}

// sendCleartext tries HTTP/2 and then HTTP/1.1, until either has worked once. It never
// repeats a submission, because a pollingCall first pings the node.
func (c *httpClient) sendCleartext(request *http.Request) (*http.Response, error) {
	if transport := c.cleartextTransport.Load(); transport != nil {
		return transport.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err := errors.Join(err, request.Body.Close()); err != nil {
		return nil, err
	}
	var response *http.Response
	for _, transport := range []*http.Transport{c.transports.cleartext, c.transports.standard} {
		attempt := request.Clone(request.Context())
		attempt.Body = io.NopCloser(bytes.NewReader(body))
		if response, err = transport.RoundTrip(attempt); err == nil {
			c.cleartextTransport.Store(transport)
			break
		}
	}
	return response, err
}

// wholeMessageReader returns each message of a stream together with its prefix.
// Connect writes the two separately, and net/http sends a packet for every read.
type wholeMessageReader struct {
	io.ReadCloser
	buffer bytes.Buffer
}

func (r *wholeMessageReader) Read(destination []byte) (int, error) {
	const prefixSize = 5 // One byte of flags and a big-endian 32-bit length.
	if r.buffer.Len() == 0 {
		if _, err := io.CopyN(&r.buffer, r.ReadCloser, prefixSize); err != nil {
			return 0, err
		}
		messageSize := binary.BigEndian.Uint32(r.buffer.Bytes()[1:])
		if _, err := io.CopyN(&r.buffer, r.ReadCloser, int64(messageSize)); err != nil {
			return 0, err
		}
	}
	return r.buffer.Read(destination)
}
