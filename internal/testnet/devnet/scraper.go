package devnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"nerova.example/ledger/internal/operations/adminsocket"
	"nerova.example/ledger/internal/platform/periodic"
	"nerova.example/ledger/internal/testnet/checker"
	"nerova.example/ledger/internal/testnet/devnet/breakdown"
	nerovav1 "nerova.example/ledger/proto/nerova/v1"
)

// scrapeInterval is the time between two reads of a validator's admin.sock, and so about what a stop of its process loses.
const scrapeInterval = time.Second

// scraper collects from the successive processes of one validator what they keep only in memory.
// A failed read, as of a release without timelines, only leaves out samples.
type scraper struct {
	*validator
	startTime time.Time
	// expectedHeightCount is described at breakdown.IsSampled.
	expectedHeightCount int64

	// lastHeight is the last height whose timeline was read.
	lastHeight       uint64
	samples          []breakdown.Sample
	precommitHeights []uint64
}

// startScrapers returns a function that ends them. Their results are complete when it returns.
func (r *runner) startScrapers(ctx context.Context) (stop func()) {
	expectedHeightCount := r.Scenario.EstimateBlockCount(r.Trace.DurationMs)
	for _, v := range r.network.listNodes() {
		r.scrapers = append(r.scrapers, &scraper{validator: v, startTime: r.startTime, expectedHeightCount: expectedHeightCount})
	}
	return startBackgroundTask(ctx, func(taskContext context.Context) {
		var group sync.WaitGroup
		for _, s := range r.scrapers {
			group.Go(func() {
				periodic.RunTask(taskContext, scrapeInterval, func() { s.scrapeProcess(ctx) })
				s.scrapeProcess(ctx)
			})
		}
		group.Wait()
	})
}

func (s *scraper) scrapeProcess(ctx context.Context) {
	scraped, state := s.getProcess()
	if state != checker.ProcessRunning {
		return
	}
	s.readTimelines(ctx)
	metrics, _ := s.readAdminSocket(ctx, "/metrics")
	sentBytes, hasSentBytes := sumSeries(string(metrics), `nerova_transport_bytes_total{event="sent"`)
	runQueueSeconds, runQueueErr := scraped.ReadRunQueueSeconds()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.process == scraped && hasSentBytes {
		s.usage.sentBytes.addSample(time.Now(), sentBytes)
		s.usage.limits.addSample(time.Now(), string(metrics))
	}
	if s.process == scraped && runQueueErr == nil {
		s.usage.runQueueSeconds.addSample(time.Now(), runQueueSeconds)
	}
}

func (s *scraper) readTimelines(ctx context.Context) {
	encoded, _ := s.readAdminSocket(ctx, "/timelines?after="+strconv.FormatUint(s.lastHeight, 10))
	for reader := bytes.NewReader(encoded); ; {
		response := new(nerovav1.GetTimelineResponse)
		if protodelim.UnmarshalFrom(reader, response) != nil {
			return
		}
		s.lastHeight = response.GetHeight()
		if breakdown.HasPrecommit(response) {
			s.precommitHeights = append(s.precommitHeights, s.lastHeight)
		} else if s.pair != nil {
			continue // A standby has no stages.
		}
		if breakdown.IsSampled(s.lastHeight, s.expectedHeightCount) {
			s.samples = append(s.samples, breakdown.NewSample(response, s.startTime))
		}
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
