#!/usr/bin/env bash
# Usage: remote_signer.sh build | remote_signer.sh embedded|remote INTERVAL_MS [devnet run flags]
# A run prints the latency of four validators at RATE tx/s. With "remote", each has a signer behind a
# one-way delay of DELAY, on the ports from BASE_PORT. It needs jq and setpriv.
set -euo pipefail

directory=$PWD/bin/remote-signer
if [[ ${1:?usage: remote_signer.sh build | remote_signer.sh embedded|remote INTERVAL_MS} == build ]]; then
	CGO_ENABLED=0 go build -buildvcs=false -o "$directory/nerova-6" ./cmd/nerova
	CGO_ENABLED=0 go build -buildvcs=false -o "$directory/delayproxy" ./benchmarks/delayproxy
	exit
fi

mode=$1 interval_ms=${2:?INTERVAL_MS is missing} start_second=8 version=${VERSION:-6}
shift 2
run_directory=$(mktemp -d)
trap 'rm -rf "$run_directory"' EXIT
# devnet runs this in place of the binary, with the arguments node --home HOME.
cat >"$run_directory/remote" <<-SCRIPT
	#!/bin/sh -e
	nerova=$directory/nerova-6
	[ "\$1" = node ] || exec \$nerova "\$@"
	signer=\$3-signer address=127.0.0.1:\$((${BASE_PORT:-17402} + INDEX))
	\$nerova signer init --home \$signer --listen-address unix:socket --metrics-address '' --key \$3/node.key --genesis \$3/genesis.json
	\$nerova signer authorize --home \$signer primary --address \$address --output \$signer.toml
	setpriv --pdeathsig KILL \$nerova signer run --home \$signer &
	setpriv --pdeathsig KILL $directory/delayproxy -listen \$address -target \$signer/socket -delay ${DELAY:-500us} &
	until \$nerova signer connect --home \$3 \$signer.toml; do sleep 0.1; done
	exec \$nerova "\$@"
SCRIPT
chmod +x "$run_directory/remote"
ln -s "$directory/nerova-6" "$run_directory/embedded"
jq -n --argjson interval "$interval_ms" --arg binary "$run_directory/$mode" --argjson version "$version" \
	'{validators: 4, initial_release: $version, block_interval_ms: $interval, activation_delay: 100000, binaries: {($version | tostring): $binary}}' >"$run_directory/scenario.json"
status=0
"$directory/nerova-6" devnet run --scenario "$run_directory/scenario.json" --release-directory "$directory" --directory "$run_directory/run" \
	--node-env "INDEX={index}" --rate "${RATE:-3000}" --duration "${DURATION_SECONDS:-30}s" "$@" >"$run_directory/output" 2>&1 || status=$?
[[ $status == 0 && -z ${VERBOSE:-} ]] || tail -n 60 "$run_directory/output" >&2

# shellcheck disable=SC2016 # These are jq variables.
jq -cn --argjson from "$start_second" --arg name "$mode/$interval_ms" --slurpfile report "$run_directory/run/report.json" '
	def quantile($share): .[(length - 1) * $share | floor];
	[inputs | select(.at_ms >= 1000 * $from and .op == "transfer") | if .height then .done_ms - .at_ms | round else 1e9 end] | sort |
	{case: $name, p50_ms: quantile(0.5), p99_ms: quantile(0.99), failed_rounds: $report[0].failed_rounds, violations: ($report[0].violations | length)}' \
	"$run_directory/run/history.jsonl"
exit "$status"
