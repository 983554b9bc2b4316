#!/usr/bin/env bash
# Usage: check_guards.sh [NAME_PATTERN]
# Applies one incompatible change at a time to a clone of HEAD, and requires that
# the guard against it fails with the expected message.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

name_pattern=${1:-.}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git clone --quiet --shared . "$work_directory/clone"
cd "$work_directory/clone"
export TMPDIR=$work_directory # Failed tests keep their directories.

passed_count=0
failed_count=0

check_guard() {
	local name=$1 path=$2 sed_script=$3 command=$4 expected_pattern=$5 output=
	[[ $name =~ $name_pattern ]] || return 0
	sed -i -E "$sed_script" "$path"
	if ! git diff --quiet && ! output=$(bash -c "$command" 2>&1) && grep -Eq "$expected_pattern" <<<"$output"; then
		echo "detected: $name"
		passed_count=$((passed_count + 1))
	else
		echo "NOT DETECTED: $name"
		tail -n 30 <<<"${output:-$sed_script does not match $path}"
		failed_count=$((failed_count + 1))
	fi
	git checkout --quiet .
}

# A command that starts with this shows that the frozen vectors alone miss the change.
vectors_pass='go test ./protocol ./internal/ledger/conformance >/dev/null &&'
releases_test='go test -count=1 ./test/releases -run'
cluster_test='go test -count=1 ./test/e2e -run TestMixedReleases'

check_guard "vector edited together with its hash" protocol/testdata/vectors/votes.json '1s/$/ /' \
	"sha256sum internal/ledger/rules/v*/vectors.json protocol/testdata/vectors/* >internal/ledger/conformance/testdata/frozen.sha256 &&
	$vectors_pass $releases_test TestReleasedVectors" 'edited or deleted'
check_guard "API field renumbered" proto/nerova/v1/chain.proto 's/(string address) = 1;/\1 = 99;/' \
	'make check-api' 'Previously present field "1"'
check_guard "map iteration in the rules" internal/ledger/rules/context.go 's/^\tc.usedQuota\[validator\] \+= cost$/&\nfor range c.usedQuota {}/' \
	'go test -count=1 ./test/determinism' 'context.go:[0-9]+: map iteration'
check_guard "conversion that differs on arm64" internal/ledger/rules/v3/definition.go \
	's/SettlementCount\+\+/SettlementCount += 1 + uint32(int64(float64(input.TimeMs)*1e30)\&1)/' \
	"$vectors_pass make test-arm64" 'FAIL: TestRulesDigestsAreFrozen'
check_guard "stricter reference decoder" protocol/reference/reference.go \
	's/!utf8.ValidString\(reference\)/& || reference[len(reference)-1] == 0x7F/' \
	"$vectors_pass $releases_test ReleasesAgree" 'release 2 differs from release'
check_guard "burn of the whole balance fails" internal/ledger/rules/v1/issuance.go 's/!hasBalance \|\| !hasSupply/& || balance.IsZero()/' \
	"$vectors_pass $releases_test ReleasesAgree" 'differs from release'
check_guard "space allowed in an asset code" protocol/asset.go 's/A-Z0-9\._-/A-Z0-9. _-/' \
	"$vectors_pass $releases_test ReleasesAgreeOnBoundary" 'differs from release'
check_guard "longer activation delay allowed" protocol/parameters.go 's/1, 1<<32/1, 1<<40/' \
	"$vectors_pass $releases_test ReleasesAgreeOnBoundary" 'differs from release'
check_guard "burn is no longer a debit" internal/ledger/rules/v1/issuance.go 's/(holderKey, balance), amount/\1, protocol.Amount{}/' \
	"$releases_test TestStoredChain" 'FAIL: TestStoredChainReplaysFromGenesis/release_2'
check_guard "other hash in the transaction index" internal/storage/blocklog/index_table.go 's/0x9E3779B97F4A7C15/0x9E3779B97F4A7C17/' \
	"$releases_test TestStoredTransactions" 'FAIL: TestStoredTransactionsStayValidAndIndexed/release_1'
check_guard "old signing record unreadable" internal/storage/signer/record.go 's/formatVersion = 1/formatVersion = 2/' \
	"$releases_test TestStoredSigningRecord" 'format version is 1'
check_guard "old wire version dropped" internal/network/transport/hello.go 's/(WireVersion uint16) = 1/\1 = 2/' \
	"$cluster_test" 'node 2 has status .*release:3'
check_guard "state format that prevents a rollback" internal/storage/state/manifest.go \
	's/(formatVersion +)= 1/\1= 2/; s/version != formatVersion/version > formatVersion/' \
	"$releases_test TestStored >/dev/null && $cluster_test" 'format version is 2'

echo "$passed_count passed, $failed_count failed"
((failed_count == 0))
