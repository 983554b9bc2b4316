#!/usr/bin/env bash
# Checks every model exhaustively, and checks that every mutation fails for the
# expected reason. An argument selects the cases whose name contains it.
set -euo pipefail

filter=${1:-}
model_directory=$(cd "$(dirname "$0")" && pwd)
for program in spin gcc; do
	command -v "$program" >/dev/null || { echo "$program is not installed: apt-get install $program" >&2; exit 1; }
done
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cp "$model_directory"/*.pml "$build_directory"
cd "$build_directory"

# check_model EXPECTED MODEL [DEFINITION...] requires that the verifier's output
# matches the regular expression EXPECTED and that no limit truncated the search.
check_model() {
	local expected=$1 model=$2 name=${*:2} start_seconds=$SECONDS
	[[ $name == *"$filter"* ]] || return 0
	spin "${@:3}" -a "$model.pml"
	gcc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=3000 -o pan pan.c
	./pan -w24 -n >output || true
	if ! grep -Eq "$expected" output || grep -Eq 'depth too small|MEMLIM|out of memory|Interrupted' output; then
		cat output
		echo "$name: expected a search within its limits whose output matches '$expected'" >&2
		exit 1
	fi
	printf 'ok  %-74s %s %9d states %3d s\n' "$name" "$(grep -o 'errors: [0-9]*' output)" \
		"$(awk '/states, stored/ { printf "%d", $1 }' output)" $((SECONDS - start_seconds))
}

no_error='errors: 0'
disagreement='assertion violated.*decidedBlock=='
unsupported_confirmation='assertion violated.*decidedBlock!='
missed_deadline='assertion violated.*deadlineRound'
deadlock='pan:1: invalid end state'
low_fence='assertion violated.*fenceHeight'
second_certificate='assertion violated.*repeatCounts'

check_model "$no_error" locking
check_model "$disagreement" locking -DIGNORE_LOCK
check_model "$disagreement" locking -DQUORUM=2
check_model "$disagreement" locking -DUNLOCK_ON_OLDER_CERTIFICATE
check_model "$disagreement" locking -DFORGET_LOCK

check_model "$no_error" progress -DBLOCK_COUNT=3
check_model "$no_error" progress -DASYNCHRONOUS_ROUND_COUNT=3
check_model "$missed_deadline" progress -DALWAYS_ENDORSE_EMPTY_BLOCK
check_model "$missed_deadline" progress -DCOUNT_TIMEOUT_BEFORE_CERTIFICATE
check_model "$deadlock" progress -DCOUNT_TIMEOUT_FOR_ONE_ROUND

check_model "$no_error" progress -DLOSS_COUNT=3 -DLEGACY_COUNT=0
check_model "$no_error" progress -DLOSS_COUNT=3 -DLEGACY_COUNT=1
check_model "$no_error" progress -DLOSS_COUNT=3 -DLEGACY_COUNT=2
check_model "$deadlock" progress -DLOSS_COUNT=3 -DLEGACY_COUNT=0 -DNEVER_RESEND_COMPLAINTS

check_model "$no_error" progress -DSUPPORTER_COUNT=1
check_model "$no_error" progress -DSUPPORTER_COUNT=2
check_model "$unsupported_confirmation" progress -DSUPPORTER_COUNT=1 -DCONFIRM_WITHOUT_SUPPORT
check_model "$missed_deadline" progress -DSUPPORTER_COUNT=2 -DREQUIRE_SUPPORT_DESPITE_CERTIFICATE

check_model "$no_error" fence
check_model "$low_fence" fence -DFENCE_MARGIN=1
check_model "$low_fence" fence -DFENCE_MARGIN=0
check_model "$low_fence" fence -DSET_MARGIN=1
check_model "$low_fence" fence -DCOUNT_OWN_POWER
check_model "$low_fence" fence -DACCEPT_STALE_REPLIES

check_model "$no_error" fence -DPEER_FAULT=LOST_LOG
check_model "$low_fence" fence -DPEER_FAULT=LOST_LOG -DREPLY_IGNORES_BALLOTS
check_model "$no_error" fence -DPEER_FAULT=WIPED_DISK -DMAX_HEIGHT=4
check_model "$low_fence" fence -DPEER_FAULT=WIPED_DISK -DMAX_HEIGHT=4 -DREPLY_BEFORE_OWN_HANDSHAKE
check_model "$low_fence" fence -DPEER_FAULT=WIPED_DISK -DMAX_HEIGHT=4 -DREPLY_IGNORES_FENCE
check_model "$no_error" fence -DPEER_FAULT=RESTORED_DISK -DMAX_HEIGHT=4
check_model "$low_fence" fence -DPEER_FAULT=RESTORED_DISK -DMAX_HEIGHT=4 -DSTALE_RECORD_REPLIES
check_model "$low_fence" fence -DPEER_FAULT=UNDETECTED_RESTORE -DMAX_HEIGHT=2

check_model "$no_error" restore
check_model "$no_error" restore -DUNDETECTED_COUNT=1
check_model "$second_certificate" restore -DUNDETECTED_COUNT=2
