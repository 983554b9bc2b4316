#!/usr/bin/env bash
# Checks every model exhaustively, and checks that every mutation fails for the
# expected reason. An argument selects the cases whose name contains it.
# JOB_COUNT cases run at once, each in up to MEMORY_LIMIT_MB.
set -euo pipefail

filter=${1:-}
model_directory=$(cd "$(dirname "$0")" && pwd)
for program in spin gcc; do
	command -v "$program" >/dev/null || { echo "$program is not installed: apt-get install $program" >&2; exit 1; }
done
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
job_count=${JOB_COUNT:-2}
memory_limit_mb=${MEMORY_LIMIT_MB:-12000}

# run_case EXPECTED MODEL [DEFINITION...] requires that the verifier's output
# matches the regular expression EXPECTED and that no limit truncated the search.
run_case() {
	local expected=$1 model=$2 name=${*:2} start_seconds=$SECONDS
	cd "$(mktemp -d -p "$build_directory")"
	cp "$model_directory"/*.pml .
	spin "${@:3}" -a "$model.pml"
	gcc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM="$memory_limit_mb" -o pan pan.c
	./pan -w26 -m1000000 -n >output || true
	if ! grep -Eq "$expected" output || grep -Eq 'depth too small|MEMLIM|out of memory|Interrupted' output; then
		cat output
		echo "$name: expected a search within its limits whose output matches '$expected'" >&2
		return 1
	fi
	printf 'ok  %-74s %s %9d states %3d s\n' "$name" "$(grep -o 'errors: [0-9]*' output)" \
		"$(awk '/states, stored/ { printf "%d", $1 }' output)" $((SECONDS - start_seconds))
}

running_count=0
exit_code=0
wait_for_case() {
	wait -n || exit_code=1
	running_count=$((running_count - 1))
}

check_model() {
	[[ ${*:2} == *"$filter"* ]] || return 0
	((running_count < job_count)) || wait_for_case
	run_case "$@" &
	running_count=$((running_count + 1))
}

no_error='errors: 0'
disagreement='assertion violated.*decidedBlock=='
unsupported_confirmation='assertion violated.*decidedBlock!='
missed_deadline='assertion violated.*deadlineRound'
deadlock='pan:1: invalid end state'
split_round='assertion violated.*choice==0'
low_fence='assertion violated.*forgottenHeight'
second_certificate='assertion violated.*repeatCounts'
certified_orphan='assertion violated.*hasCertifiedOrphan'
committed_orphan='assertion violated.*decidedBlock!=2'
second_prevote='assertion violated.*(prevotes|prevotedMask)'
low_early_fence='assertion violated.*forgottenEarlyHeight'
uncommitted_reply='assertion violated.*chainHeight'
repeated_step='assertion violated.*isAscending'
ignored_lock='assertion violated.*obeysLock'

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

check_model "$no_error" leaderless
check_model "$split_round" leaderless -DACCEPT_ANY_CERTIFICATE
check_model "$split_round" leaderless -DACCEPT_LATE_PRECOMMIT
check_model "$split_round" leaderless -DIGNORE_SECOND_SUPPORTER
check_model "$split_round" leaderless -DNEVER_RELAY
check_model "$split_round" leaderless -DSECOND_DELAY=4
# These two are limits of the rule, and no mutations.
check_model "$split_round" leaderless -DFAULTY_COUNT=2
check_model "$split_round" leaderless -DSECOND_CERTIFICATE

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

check_model "$no_error" overlap_parent
check_model "$disagreement" overlap_parent -DEARLY_BALLOT_CLEARS_LOCK -DROUND_COUNT=2
check_model "$certified_orphan" overlap_parent -DPRECOMMIT_BEFORE_COMMIT
check_model "$certified_orphan" overlap_parent -DCOMMIT_PARENT_OF_PREVOTED_BLOCK

check_model "$no_error" overlap_child
check_model "$disagreement" overlap_child -DIGNORE_LOCK
check_model "$committed_orphan" overlap_child -DKEEP_ORPHAN_VALID
check_model "$second_prevote" overlap_child -DDROP_EARLY_BALLOT_AT_COMMIT
check_model "$second_prevote" overlap_child -DDROP_EARLY_BALLOT_OF_ORPHAN

check_model "$no_error" progress -DOVERLAP
check_model "$deadlock" progress -DOVERLAP -DEARLY_BALLOT_BLOCKS_ROUNDS
check_model "$no_error" progress -DORPHAN
check_model "$missed_deadline" progress -DORPHAN -DDELETE_ORPHAN_AT_COMMIT

check_model "$no_error" fence -DOVERLAP
check_model "$no_error" fence -DOVERLAP -DPEER_FAULT=WIPED_DISK -DMAX_HEIGHT=3
check_model "$low_early_fence" fence -DOVERLAP -DEARLY_MARGIN=0
check_model "$uncommitted_reply" fence -DOVERLAP -DREPLY_COUNTS_EARLY_BALLOT
check_model "$no_error" restore -DOVERLAP
check_model "$second_prevote" restore -DOVERLAP -DEARLY_MARGIN=0
check_model "$second_prevote" restore -DOVERLAP -DOVERLAP_THREE_HEIGHTS

check_model "$no_error" standby
check_model 'assertion violated.*helloBound' standby -DREPLY_WITHOUT_CONFIRMATION
check_model 'assertion violated.*helloBound' standby -DCONFIRMATION_PRECEDES_HELLO
check_model 'assertion violated.*helloBound' standby -DCONFIRMATION_IGNORES_EPOCH
check_model 'assertion violated.*(signedHeight|helloBound)' standby -DHANDSHAKE_OUTLIVES_NONCE
check_model "$no_error" takeover
check_model "$ignored_lock" takeover -DIGNORE_LOCK
check_model "$ignored_lock" takeover -DEARLY_BALLOT_CLEARS_LOCK
check_model "$repeated_step" takeover -DDROP_EARLY_BALLOT_AT_COMMIT
check_model "$repeated_step|$ignored_lock" takeover -DREPLY_BEFORE_SYNC
check_model "$repeated_step|$ignored_lock" takeover -DMARK_HOLDS_HIGHEST_BALLOT
check_model "$repeated_step" takeover -DMARK_IGNORES_EARLY_BALLOT
check_model "$repeated_step" takeover -DMARK_IGNORES_EARLY_TYPE
check_model "$repeated_step|$ignored_lock" takeover -DACCEPT_EARLIER_FENCE
check_model "$no_error" takeover -DNODE_CHECKS_LOCK
check_model "$ignored_lock" takeover -DNODE_CHECKS_LOCK -DIGNORE_EPOCH
check_model "$ignored_lock" takeover -DNODE_CHECKS_LOCK -DGRANT_OMITS_LOCK
check_model "$ignored_lock" takeover -DNODE_CHECKS_LOCK -DGRANT_READS_BEFORE_REVOKING
check_model "$ignored_lock" takeover -DNODE_CHECKS_LOCK -DNODE_IMAGE
check_model "$ignored_lock" takeover -DNODE_CHECKS_LOCK -DSIGNER_BACKUP

while ((running_count > 0)); do
	wait_for_case
done
exit "$exit_code"
