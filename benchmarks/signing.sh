#!/usr/bin/env bash
# Usage: signing.sh build | signing.sh INTERVAL_MS FSYNC_DELAY_MS [devnet run flags]
# Measures the checkout in the current directory, which may be another commit than this script's.
# "build" writes bin/probed/nerova-6, a node that samples the wait of its event loop and its time from cutoff to commit.
# A run prints one line for four validators at RATE tx/s. Unless FSYNC_DELAY_MS is 0, one validator is
# down, and each fsync of another takes that much longer. It needs jq and strace.
set -euo pipefail

binary=$PWD/bin/probed/nerova-6
run_directory=$(mktemp -d)
trap 'rm -rf "$run_directory"' EXIT

if [[ ${1:?usage: signing.sh build | signing.sh INTERVAL_MS FSYNC_DELAY_MS} == build ]]; then
	sed 's/^func (l \*eventLoop) run(.*/& go l.sampleWaits();/' internal/node/event_loop.go >"$run_directory/event_loop.go"
	sed 's/^func (m \*metrics) observeStage(.*/& writeSample(string(stage), duration);/' internal/node/metrics.go >"$run_directory/metrics.go"
	cat >"$run_directory/samples.go" <<-'SOURCE'
		package node

		import ("fmt"; "os"; "time")

		var samples, _ = os.OpenFile(os.Getenv("SAMPLE_PATH"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)

		func writeSample(name string, duration time.Duration) {
			if name == "wait" || name == "cutoff_to_commit" || name == "vote_fsync" {
				fmt.Fprintf(samples, "[%q,%d,%.2f]\n", name, time.Now().UnixMilli(), duration.Seconds()*1000)
			}
		}

		func (l *eventLoop) sampleWaits() {
			waits := make(chan time.Duration)
			for range time.Tick(5 * time.Millisecond) {
				postedAt := time.Now()
				l.post(l.urgent, func() { waits <- time.Since(postedAt) })
				writeSample("wait", <-waits)
			}
		}
	SOURCE
	jq -n --arg source "$PWD/internal/node" --arg overlay "$run_directory" \
		'{Replace: (["event_loop", "metrics", "samples"] | map({key: "\($source)/\(.).go", value: "\($overlay)/\(.).go"}) | from_entries)}' >"$run_directory/overlay.json"
	CGO_ENABLED=0 go build -buildvcs=false -overlay "$run_directory/overlay.json" -o "$binary" ./cmd/nerova
	exit
fi

interval_ms=$1 delay_ms=${2:?FSYNC_DELAY_MS is missing} start_second=8 end_second=${DURATION_SECONDS:-45}
shift 2
cat >"$run_directory/slow-disk" <<-SCRIPT
	#!/bin/sh
	exec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=${delay_ms}000 "$binary" "\$@"
SCRIPT
chmod +x "$run_directory/slow-disk"
jq -n --argjson delay "$delay_ms" --argjson interval "$interval_ms" --arg slow "$run_directory/slow-disk" \
	'{validators: 4, initial_release: 6, block_interval_ms: $interval} + if $delay == 0 then {} else
	{initial_binaries: {"2": $slow}, events: [{at_ms: 3000, action: "kill", target: {validators: [3]}}]} end' >"$run_directory/scenario.json"
status=0
"$binary" devnet run --scenario "$run_directory/scenario.json" --release-directory "$(dirname "$binary")" --directory "$run_directory/run" \
	--node-env "SAMPLE_PATH=$run_directory/samples-{index}" --rate "${RATE:-3000}" --duration "${end_second}s" "$@" >"$run_directory/output" 2>&1 || status=$?
[[ -f $run_directory/run/report.json ]] || tail "$run_directory/output" >&2

# shellcheck disable=SC2016 # These are jq variables.
quantile='def quantile($share): sort | .[(length - 1) * $share | floor];'
latency=$(jq -cn --argjson from "$start_second" "$quantile"'[inputs | select(.at_ms >= 1000 * $from and .op == "transfer") |
	if .height then .done_ms - .at_ms | round else 1e9 end] | [quantile(0.5, 0.99)]' "$run_directory/run/history.jsonl")
# The samples are from validator 2, in a window that ends with its last commit.
jq -cs --argjson window "$((1000 * (end_second - start_second)))" --argjson latency "$latency" --arg name "$interval_ms/$delay_ms" \
	--slurpfile report "$run_directory/run/report.json" "$quantile"'
	(map(select(.[0] == "cutoff_to_commit")[1]) | max) as $last | map(select(.[1] > $last - $window and .[1] <= $last)) |
	def durations($kind): map(select(.[0] == $kind)[2]);
	{case: $name, latency_ms: $latency, commit_ms: (durations("cutoff_to_commit") | [quantile(0.5, 0.99)]), sign_ms: (durations("vote_fsync") | [quantile(0.5, 0.99)]),
	max_wait_ms: (durations("wait") | max), failed_rounds: $report[0].failed_rounds, violations: ($report[0].violations | length)}' "$run_directory/samples-2"
exit "$status"
