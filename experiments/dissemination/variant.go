package main

import (
	"fmt"
	"regexp"
	"strconv"
	"time"
)

const (
	designWhole    = "whole"
	designStreamed = "streamed"
	designBatches  = "batches"
	// drainTime follows the last cutoff of a variant.
	drainTime = time.Second
)

var variantPattern = regexp.MustCompile(`^(whole|streamed|batches)/(direct|relayed)/(zipf|single)/([1-9]\d{0,5})(?:/([1-9]\d{2,3})ms)?$`)

// variant is one combination of design and load.
type variant struct {
	name            string
	design          string
	hasVoteRelays   bool
	hasSingleOrigin bool
	rate            int
	interval        time.Duration
}

func parseVariant(name string) (variant, error) {
	fields := variantPattern.FindStringSubmatch(name)
	if fields == nil {
		return variant{}, fmt.Errorf("variant is %q, expected whole|streamed|batches/direct|relayed/zipf|single/RATE[/INTERVALms]", name)
	}
	parsed := variant{
		name: name, design: fields[1], hasVoteRelays: fields[2] == "relayed", hasSingleOrigin: fields[3] == "single",
		interval: time.Second,
	}
	parsed.rate, _ = strconv.Atoi(fields[4]) // variantPattern admits only digits
	if intervalMs, err := strconv.Atoi(fields[5]); err == nil {
		parsed.interval = time.Duration(intervalMs) * time.Millisecond
	}
	return parsed, nil
}

func (v variant) computeDuration(blockCount int) time.Duration {
	return time.Duration(blockCount)*v.interval + max(drainTime, v.interval)
}
