package devnet

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"nerova.example/ledger/internal/operations/adminsocket"
	"nerova.example/ledger/internal/testnet/checker"
)

// scrapeInterval is the time between two reads of a validator's admin.sock.
const scrapeInterval = time.Second

// scrapeMetrics samples the counters that the process exports. A failure only leaves out a sample.
func (v *validator) scrapeMetrics(ctx context.Context) {
	scraped, state := v.getProcess()
	if state != checker.ProcessRunning {
		return
	}
	text, err := v.readAdminSocket(ctx, "/metrics")
	if err != nil {
		return
	}
	sentBytes, found := sumSeries(string(text), `nerova_transport_bytes_total{event="sent"`)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if found && v.process == scraped {
		v.usage.sentBytes.addSample(time.Now(), sentBytes)
	}
}

func (v *validator) readAdminSocket(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost"+path, http.NoBody)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity") // Compression would cost the node more than the reply itself.
	response, err := adminsocket.NewTransport(v.home).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s has status %s", path, response.Status)
	}
	return io.ReadAll(response.Body)
}

// sumSeries adds the values of the lines of a Prometheus text exposition that begin with prefix.
func sumSeries(text, prefix string) (sum float64, found bool) {
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, prefix) {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			sum, found = sum+value, found || err == nil
		}
	}
	return sum, found
}
