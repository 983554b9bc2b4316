#!/usr/bin/env bash
# Usage: test_unit.sh all|untimed|timed "PACKAGE..." [GO_TEST_FLAG...]
# Tests the given packages, except test/e2e. The timed ones use sockets or processes with
# real timeouts, so each runs on cores of its own. The untimed ones share all cores.
set -euo pipefail

CORES_PER_TIMED_PACKAGE=4

usage='usage: test_unit.sh all|untimed|timed "PACKAGE..." [GO_TEST_FLAG...]'
group=${1:-}
[[ $group =~ ^(all|untimed|timed)$ ]] || { echo "$usage" >&2; exit 2; }
read -ra patterns <<<"${2:?$usage}"
shift 2
# Some tests run the go command, whose inputs the test cache does not track.
go_test=(go test -count=1 -timeout 30m "$@")

packages=$(go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' "${patterns[@]}")
untimed_packages=()
timed_packages=()
for package in $packages; do
	case $package in
	*/test/e2e) ;;
	*/client | */client/* | */cmd/nerova | */examples/* | */internal/network/discovery | */internal/network/transport | \
		*/internal/gateway/* | */internal/node | */internal/node/* | */internal/operations/remotesigner | \
		*/internal/payments/* | */internal/testnet/devnet* | */test/releases)
		timed_packages+=("$package")
		;;
	*) untimed_packages+=("$package") ;;
	esac
done

# Usage: run_worker [COMMAND_PREFIX...]
# Tests each timed package that no other worker has claimed.
run_worker() {
	local index status=0
	for index in "${!timed_packages[@]}"; do
		mkdir "$claim_directory/$index" 2>/dev/null || continue
		"$@" "${go_test[@]}" "${timed_packages[index]}" || status=1
	done
	return "$status"
}

run_timed_packages() {
	local cores index process_id process_ids=() status=0
	claim_directory=$(mktemp -d) || return
	trap 'rm -rf "$claim_directory"' EXIT
	for cores in $("$(dirname "${BASH_SOURCE[0]}")/list_cores.sh" | xargs -n "$CORES_PER_TIMED_PACKAGE" |
		awk -v count="$CORES_PER_TIMED_PACKAGE" 'NF == count' | tr ' ' ,); do
		run_worker taskset -c "$cores" &
		process_ids+=($!)
	done
	((${#process_ids[@]} > 0)) || run_worker || status=1
	for process_id in ${process_ids[@]+"${process_ids[@]}"}; do
		wait "$process_id" || status=1
	done
	# A worker cannot tell another's claim from a failure of mkdir, such as a full disk.
	for index in "${!timed_packages[@]}"; do
		[[ -d $claim_directory/$index ]] || { echo "not tested: ${timed_packages[index]}" >&2 && status=1; }
	done
	return "$status"
}

exit_code=0
if [[ $group != timed ]] && ((${#untimed_packages[@]} > 0)); then
	"${go_test[@]}" "${untimed_packages[@]}" || exit_code=1
fi
if [[ $group != untimed ]] && ((${#timed_packages[@]} > 0)); then
	run_timed_packages || exit_code=1
fi
exit "$exit_code"
