package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"nerova.example/ledger/internal/gateway"
)

// drainTimeout is the wait for the last answers. One that is still missing counts as infinitely late.
const drainTimeout = 15 * time.Second

// errUndecided marks the answers after which the manual prescribes a repetition.
var errUndecided = errors.New("the outcome is not known")

// repetitionDelay is the gateway's Retry-After.
const repetitionDelay = time.Second

// call sends body, unless it is nil, and decodes the answer into response, unless that is nil.
func (b *bank) call(ctx context.Context, path string, body, response any) error {
	method, text := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		text, _ = json.Marshal(body) // The requests are valid.
	}
	request, err := http.NewRequestWithContext(ctx, method, "https://"+*listenAddress+path, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+b.token)
	pool := b.clients[b.callCount.Add(1)%uint64(len(b.clients))]
	if err := pool.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer pool.slots.Release(1)
	answer, err := pool.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if text, err = io.ReadAll(answer.Body); err != nil {
		return err
	}
	if slices.Contains([]int{http.StatusAccepted, http.StatusTooManyRequests, http.StatusServiceUnavailable}, answer.StatusCode) {
		return fmt.Errorf("%w: status %d: %.300s", errUndecided, answer.StatusCode, text)
	}
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %.300s", answer.StatusCode, text)
	} else if response == nil {
		return nil
	}
	return json.Unmarshal(text, response)
}

// sendWrites is sendWritesOnce that repeats each undecided request. Its latency includes the repetitions.
func (b *bank) sendWrites(ctx context.Context, name, path string, requests []any, finish func(index int, err error)) {
	b.sendWritesOnce(ctx, name, path, requests, func(index int, err error) {
		if !errors.Is(err, errUndecided) {
			finish(index, err)
			return
		}
		b.repetitionCount.Add(1)
		time.AfterFunc(repetitionDelay, func() {
			b.sendWrites(ctx, name, path, requests[index:index+1], func(_ int, err error) { finish(index, err) })
		})
	})
}

// sendWritesOnce sends requests in the background, alone or as one batch, and passes finish the error of each.
func (b *bank) sendWritesOnce(ctx context.Context, name, path string, requests []any, finish func(index int, err error)) {
	if *batchInterval == 0 {
		for index, request := range requests {
			go func() { finish(index, b.call(ctx, path, request, nil)) }()
		}
		return
	} else if len(requests) == 0 {
		return
	}
	go func() {
		items := make([]map[string]any, len(requests))
		for index, request := range requests {
			items[index] = map[string]any{name: request}
		}
		var response struct {
			Results []struct {
				Outcome struct {
					Status gateway.Status `json:"status"`
					Reason string         `json:"reason"`
				} `json:"outcome"`
				Error *gateway.Error `json:"error"`
			} `json:"results"`
		}
		batchError := b.call(ctx, "/v1/batch", map[string]any{"requests": items}, &response)
		for index := range requests {
			err := batchError
			if err == nil {
				if result := response.Results[index]; result.Outcome.Status == gateway.StatusUnknown || result.Error != nil && result.Error.Code == gateway.CodeOverloaded {
					err = errUndecided
				} else if result.Outcome.Reason != "" || result.Error != nil {
					err = fmt.Errorf("the result is %v", result)
				}
			}
			finish(index, err)
		}
	}()
}

// schedule has the times of an open-loop load.
type schedule struct {
	prefix    string
	startedAt time.Time

	mutex sync.Mutex
	// latencies has, for each stage, the time from each request's scheduled start until that stage, or 0.
	latencies      map[string][]time.Duration
	finishedCounts map[string]int
	errorCount     int
	firstError     error
}

func countRequests(length time.Duration) int { return int(length.Seconds() * float64(*rate)) }

func newSchedule() *schedule {
	return &schedule{
		prefix: fmt.Sprintf("bench-%d-", time.Now().UnixMilli()), startedAt: time.Now().Add(100 * time.Millisecond),
		latencies: map[string][]time.Duration{}, finishedCounts: map[string]int{},
	}
}

func (s *schedule) recordStage(stage string, index int, err error) {
	s.recordStageAt(stage, index, time.Now(), err)
}

func (s *schedule) recordStageAt(stage string, index int, reachedAt time.Time, err error) {
	latency := reachedAt.Sub(s.startedAt) - time.Duration(index)*time.Second/time.Duration(*rate)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latencies[stage] == nil {
		s.latencies[stage] = make([]time.Duration, countRequests(*warmUp+*duration))
	}
	if err == nil && s.latencies[stage][index] != 0 {
		err = fmt.Errorf("request %d has reached the stage %s twice", index, stage)
	}
	if s.finishedCounts[stage]++; err == nil {
		s.latencies[stage][index] = latency
	} else if s.errorCount++; s.firstError == nil {
		s.firstError = err
	}
}

// runLoad sends every request at its time, waits for the last of stages, and prints each stage's latency and the gateway's usage.
func (b *bank) runLoad(s *schedule, stages []string, send func(firstIndex int, requests []gateway.PaymentRequest)) error {
	count, warmUpCount := countRequests(*warmUp+*duration), countRequests(*warmUp)
	before, usageError := b.gateway.ReadUsage()
	ticks := time.Tick(max(*batchInterval, time.Millisecond))
	for sentCount := 0; sentCount < count; <-ticks {
		var requests []gateway.PaymentRequest
		for index := sentCount; index < min(count, countRequests(time.Since(s.startedAt))); index++ {
			if index == warmUpCount {
				before, usageError = b.gateway.ReadUsage()
			}
			requests = append(requests, gateway.PaymentRequest{
				Identity: gateway.Identity{From: b.payers[index%len(b.payers)], PaymentID: s.prefix + strconv.Itoa(index)},
				Contents: gateway.Contents{To: b.payees[index/7%len(b.payees)], Asset: "EUR", Amount: "1", Reference: "Invoice of January 2027"},
			})
		}
		send(sentCount, requests)
		sentCount += len(requests)
	}
	after, err := b.gateway.ReadUsage()
	if err = errors.Join(usageError, err); err != nil {
		return fmt.Errorf("read the gateway's usage: %w", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for deadline := time.Now().Add(drainTimeout); s.finishedCounts[stages[len(stages)-1]] < count && time.Now().Before(deadline); s.mutex.Lock() {
		s.mutex.Unlock()
		time.Sleep(50 * time.Millisecond)
	}
	cpuSeconds := after.CPUSeconds - before.CPUSeconds
	fmt.Printf("%d/s: gateway %.2f cores, %.0f us each (%.0f%% kernel), peak %d MB; %d errors, %d repetitions\n", *rate, cpuSeconds/duration.Seconds(),
		cpuSeconds*1e6/float64(count-warmUpCount), 100*(after.KernelSeconds-before.KernelSeconds)/cpuSeconds, after.PeakMemoryBytes>>20, s.errorCount, b.repetitionCount.Load())
	for _, stage := range stages {
		if latencies := s.latencies[stage]; latencies != nil {
			printLatencies(stage, slices.Clone(latencies[warmUpCount:]))
		}
	}
	return s.firstError
}

func printLatencies(stage string, latencies []time.Duration) {
	missingCount := 0
	for index, latency := range latencies {
		if latency == 0 {
			latencies[index] = math.MaxInt64
			missingCount++
		}
	}
	slices.Sort(latencies)
	getMs := func(quantile float64) int64 { return latencies[int(quantile*float64(len(latencies)-1))].Milliseconds() }
	fmt.Printf("  %s: p50 %d, p90 %d, p99 %d, max %d ms; %d of %d missing\n", stage, getMs(0.5), getMs(0.9), getMs(0.99), getMs(1), missingCount, len(latencies))
}

func (b *bank) measurePayments(ctx context.Context) error {
	s := newSchedule()
	return b.runLoad(s, []string{"paid"}, func(firstIndex int, payments []gateway.PaymentRequest) {
		var requests []any
		for _, payment := range payments {
			requests = append(requests, payment)
		}
		b.sendWrites(ctx, "pay", "/v1/payments", requests, func(index int, err error) { s.recordStage("paid", firstIndex+index, err) })
	})
}

// followEvents passes visit each page of the events of eventType, until an error.
func (b *bank) followEvents(ctx context.Context, eventType gateway.EventType, visit func([]gateway.Event)) error {
	for cursor := "latest"; ; {
		var page gateway.EventPage
		if err := b.call(ctx, fmt.Sprintf("/v1/events?types=%s&cursor=%s", eventType, cursor), nil, &page); err != nil {
			return err
		}
		visit(page.Events)
		cursor = page.Next.String()
	}
}

func (b *bank) measureHolds(ctx context.Context) error {
	s := newSchedule()
	go func() {
		err := b.followEvents(ctx, gateway.EventHoldSettled, func(events []gateway.Event) {
			for _, event := range events {
				if index, err := strconv.Atoi(strings.TrimPrefix(event.PaymentID, s.prefix)); err == nil {
					s.recordStageAt("time of the settlement's block", index, event.Time, nil)
					s.recordStage("settled", index, nil)
				}
			}
		})
		if ctx.Err() == nil {
			s.recordStage("feed", 0, err)
		}
	}()
	return b.runLoad(s, []string{"reserved", "time of the settlement's block", "settled"}, func(firstIndex int, payments []gateway.PaymentRequest) {
		var requests []any
		for _, payment := range payments {
			requests = append(requests, gateway.ReserveRequest{PaymentRequest: payment, DurationMs: 20_000})
		}
		b.sendWrites(ctx, "reserve", "/v1/holds", requests, func(index int, err error) { s.recordStage("reserved", firstIndex+index, err) })
	})
}

// settleHolds runs until the load and its drain have ended.
func (b *bank) settleHolds(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, *warmUp+*duration+drainTimeout)
	defer cancel()
	var reportError sync.Once
	var ages []time.Duration
	err := b.followEvents(ctx, gateway.EventHoldReserved, func(events []gateway.Event) {
		var requests []any
		for _, event := range events {
			ages = append(ages, time.Since(event.Time))
			requests = append(requests, gateway.SettleRequest{HoldName: gateway.HoldName{Account: event.Account, Payer: event.Payer, PaymentID: event.PaymentID}})
		}
		b.sendWrites(ctx, "settle", "/v1/holds/settle", requests, func(_ int, err error) {
			if err != nil {
				reportError.Do(func() { fmt.Println("a settlement has failed:", err) })
			}
		})
	})
	if ctx.Err() == nil {
		return err
	}
	if len(ages) > 0 {
		printLatencies("age of a reservation's block at the payee", ages)
	}
	usage, err := b.gateway.ReadUsage()
	fmt.Printf("payee's gateway: %.0f us for each hold, peak %d MB; %d repetitions\n",
		usage.CPUSeconds*1e6/float64(countRequests(*warmUp+*duration)), usage.PeakMemoryBytes>>20, b.repetitionCount.Load())
	return err
}
