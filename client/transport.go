package client

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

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

func newTransport(tlsConfig *tls.Config) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{
		Protocols:           &protocols,
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     tlsConfig.Clone(),
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout, WriteByteTimeout: pingTimeout},
	}
}

// httpClient sends the requests of one endpoint. It follows no redirect.
type httpClient struct {
	transport http.RoundTripper
	token     string
	roundTrip roundTripMeter
}

// Do implements connect.HTTPClient.
func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	request = request.Clone(c.roundTrip.traceRequest(request.Context()))
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	if strings.HasSuffix(request.URL.Path, nerovav1connect.LedgerServiceSettleProcedure) {
		request.Body = &envelopeReader{ReadCloser: request.Body}
	}
	return c.transport.RoundTrip(request)
}

// envelopeReader returns each message of a stream together with its prefix.
// Connect writes the two separately, and net/http sends a packet for every read.
type envelopeReader struct {
	io.ReadCloser
	buffer bytes.Buffer
}

func (r *envelopeReader) Read(destination []byte) (int, error) {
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
