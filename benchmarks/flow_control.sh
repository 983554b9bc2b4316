#!/usr/bin/env bash
# Usage: flow_control.sh CASE RELEASE [devnet run flags]
# Runs one checked local network on bin/nerova-RELEASE and prints one line of results.
# It needs jq, `make releases` and `make faulty-builds`. CASE is one of:
#   faulty    Just under a third of the validators misuse their turns. p99 covers the time after 60 s.
#   outage    Just under a third is down, and one more is paused from 15 s to 35 s. p99 covers the time after 43 s.
#   overload  From 10 s to 70 s, clients offer BURST_RATE tx/s and ignore the retry delay. The result covers the time after 20 s.
#             The validators share VALIDATOR_CORES, a list for taskset, so that the clients can exceed their capacity.
#   step      From 10 s to 30 s, the rate is BURST_RATE tx/s, and no refused line is retried.
#   slow-disk Just under a third is down, and each fsync of one more takes FSYNC_DELAY_MS. It needs strace.
# VALIDATORS, RATE and FAULTS override the defaults below.
set -euo pipefail

case_name=${1:?usage: flow_control.sh faulty|outage|overload|step|slow-disk RELEASE [devnet run flags]} release=${2:?RELEASE is missing}
shift 2
validator_count=${VALIDATORS:-7}
run_directory=$(mktemp -d)
trap 'rm -rf "$run_directory"' EXIT

case $case_name in
faulty)
	flags=(--duration 120s) start_second=60 end_second=120
	# shellcheck disable=SC2016 # These are jq variables.
	additions='{byzantine: $minority, initial_binaries: ($minority | map({key: tostring, value: $faults[. % ($faults | length)]}) | from_entries)}'
	;;
outage)
	flags=(--duration 55s) start_second=43 end_second=55
	# shellcheck disable=SC2016
	additions='{events: [{at_ms: 3000, action: "kill", target: {validators: $minority}},
		{at_ms: 15000, action: "pause", target: {validators: [$minority[0] - 1]}},
		{at_ms: 35000, action: "resume", target: {validators: [$minority[0] - 1]}}]}'
	;;
overload)
	flags=(--duration 80s --bursts 1 --burst-duration 60s --burst-rate "${BURST_RATE:-150000}" --overload-retries -1)
	start_second=20 end_second=70
	cat >"$run_directory/pinned" <<-SCRIPT
		#!/bin/sh
		exec taskset -c ${VALIDATOR_CORES:-0} "$PWD/bin/nerova-$release" "\$@"
	SCRIPT
	chmod +x "$run_directory/pinned"
	# shellcheck disable=SC2016
	additions='{initial_binaries: ([range($count) | {key: tostring, value: ($directory + "/pinned")}] | from_entries)}'
	;;
step)
	flags=(--duration 40s --bursts 1 --burst-duration 20s --burst-rate "${BURST_RATE:-60000}" --overload-retries -1)
	start_second=10 end_second=30 additions='{}'
	;;
slow-disk)
	flags=(--duration 60s) start_second=5 end_second=60
	cat >"$run_directory/slow-disk" <<-SCRIPT
		#!/bin/sh
		exec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync \\
			-e inject=fsync,fdatasync:delay_exit=${FSYNC_DELAY_MS:-300}000 "$PWD/bin/nerova-$release" "\$@"
	SCRIPT
	chmod +x "$run_directory/slow-disk"
	# shellcheck disable=SC2016
	additions='{initial_binaries: {($minority[0] - 1 | tostring): ($directory + "/slow-disk")},
		events: [{at_ms: 5000, action: "kill", target: {validators: $minority}}]}'
	;;
*)
	echo "CASE is $case_name, expected faulty, outage, overload, step or slow-disk" >&2
	exit 2
	;;
esac

jq -n --argjson count "$validator_count" --argjson release "$release" --arg directory "$run_directory" \
	--arg names "${FAULTS:-failed-turn slow-turn empty-turn expired-flood}" \
	"[range(\$count - ((\$count - 1) / 3 | floor); \$count)] as \$minority | (\$names | split(\" \")) as \$faults |
	{validators: \$count, initial_release: \$release} + $additions" >"$run_directory/scenario.json"
status=0
bin/nerova devnet run --scenario "$run_directory/scenario.json" --release-directory bin --directory "$run_directory/run" \
	--rate "${RATE:-3000}" --accounts 100000 "${flags[@]}" "$@" >"$run_directory/output" 2>&1 || status=$?
[[ -f $run_directory/run/report.json ]] || tail "$run_directory/output" >&2
p99_ms=null
if [[ $case_name != overload ]]; then
	p99_ms=$(jq -n --argjson from "$start_second" '[inputs | select(.at_ms >= 1000 * $from and .op == "transfer") |
		if .height then .done_ms - .at_ms else 1e9 end] | sort | .[length * 0.99 | floor]' "$run_directory/run/history.jsonl")
fi
jq -c --argjson p99_ms "$p99_ms" --arg name "$case_name" --argjson release "$release" --argjson from "$start_second" --argjson until "$end_second" '{
	case: $name, release: $release, violations: (.violations | map(.kind) | unique), codes, failed_rounds,
	p99_ms: $p99_ms, worst_second_p99_ms: (.seconds[$from:$until] | map(.p99) | max),
	last_second_above_2s: (.seconds | map(.p99 > 2000) | rindex(true)),
	committed_per_second: ([.blocks[] | select(.at_ms >= 1000 * $from and .at_ms < 1000 * $until) | .transaction_count] | add / ($until - $from) | floor)
}' "$run_directory/run/report.json"
exit "$status"
