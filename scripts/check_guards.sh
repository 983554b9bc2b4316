#!/usr/bin/env bash
# Usage: check_guards.sh [--quick] [NAME_PATTERN]
# Applies one incompatible change at a time to a clone of HEAD, and requires that it
# compiles and that the guard against it fails with the expected message.
# With --quick, the guards of slow cases do not run.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

is_quick=false
[[ ${1:-} == --quick ]] && is_quick=true && shift
name_pattern=${1:-.}

pinned_releases=$(scripts/list_pinned_releases.sh)
if [[ -z $pinned_releases ]]; then
	echo "Skipping the check of the guards: there is no pinned release to compare with."
	exit 0
fi

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git clone --quiet --shared . "$work_directory/clone"
mkdir -p .tools
ln -s "$PWD/.tools" "$work_directory/clone/.tools"
cd "$work_directory/clone"
export TMPDIR=$work_directory # Failed tests keep their directories.
export GOFLAGS="${GOFLAGS:-} -trimpath" # The build cache then serves every clone.

passed_count=0
failed_count=0

# Prints the outcome of one case, and fails unless it is the expected one.
run_case() {
	local speed=$1 path=$2 sed_script=$3 command=$4 expected_pattern=$5 output
	if ! sed -i -E "$sed_script" "$path" || git diff --quiet; then
		echo "STALE: $sed_script does not match $path"
	elif [[ $path == *.go ]] && ! go build "./$(dirname "$path")"; then
		echo "STALE: the change does not compile"
	elif [[ $speed == slow ]] && $is_quick; then
		echo "applies" && return
	elif ! output=$(bash -c "$command" 2>&1) && grep -Eq "$expected_pattern" <<<"$output"; then
		echo "detected" && return
	else
		echo "NOT DETECTED"
		tail -n 30 <<<"$output"
	fi
	return 1
}

# Usage: check_guard fast|slow NAME PATH SED_SCRIPT COMMAND EXPECTED_PATTERN
check_guard() {
	[[ $2 =~ $name_pattern ]] || return 0
	echo -n "$2: "
	if run_case "$1" "${@:3}"; then
		passed_count=$((passed_count + 1))
	else
		failed_count=$((failed_count + 1))
	fi
	git checkout --quiet .
}

# A command that starts with this shows that the frozen vectors alone miss the change.
vectors_pass='go test ./protocol ./internal/ledger/conformance >/dev/null &&'
releases_test='go test -count=1 ./test/releases -run'
cluster_test='go test -count=1 ./test/e2e -run TestMixedReleasesUpgrade'
config_test='go test -count=1 ./internal/ledger/conformance -run TestConfigMatchesGoldenFile'
wire_test='go test -count=1 ./internal/network/wire'

check_guard fast "vector edited together with its hash" protocol/testdata/vectors/votes.json '1s/$/ /' \
	"sha256sum internal/ledger/rules/v[1-6]/{vectors,config}.json protocol/testdata/vectors/* >internal/ledger/conformance/testdata/frozen.sha256 &&
	$vectors_pass $releases_test TestReleasedVectors" 'edited or deleted'
check_guard slow "API field renumbered" proto/nerova/v1/chain.proto 's/(string address) = 1;/\1 = 99;/' \
	'make check-api' 'Previously present field "1"'
check_guard fast "map iteration in the rules" internal/ledger/rules/context.go 's/^\tc.usedQuota\[validator\] \+= cost$/&\nfor range c.usedQuota {}/' \
	'go test -count=1 ./test/determinism' 'context.go:[0-9]+: map iteration'
check_guard slow "conversion that differs on arm64" internal/ledger/rules/v3/definition.go \
	's/SettlementCount\+\+/SettlementCount += 1 + uint32(int64(float64(input.TimeMs)*1e30)\&1)/' \
	"$vectors_pass make test-arm64" 'FAIL: TestRulesDigestsAreFrozen'
check_guard slow "stricter reference decoder" protocol/reference/reference.go \
	's/!utf8.ValidString\(reference\)/& || reference[len(reference)-1] == 0x7F/' \
	"$vectors_pass $releases_test ReleasesAgree" 'release 2 differs from release'
check_guard slow "burn of the whole balance fails" internal/ledger/rules/v1/issuance.go \
	's/case i.isBurn:/case i.isBurn \&\& context.GetAmount(holderKey) == i.amount:\nreturn protocol.ResultInsufficientFunds\n&/' \
	"$vectors_pass $releases_test ReleasesAgree" 'differs from release'
check_guard slow "space allowed in an asset code" protocol/asset.go 's/A-Z0-9\._-/A-Z0-9. _-/' \
	"$releases_test ReleasesAgreeOnBoundary" 'differs from release'
check_guard slow "longer activation delay allowed" protocol/parameters.go 's/1, 1 << 32/1, 1 << 40/' \
	"$releases_test ReleasesAgreeOnBoundary" 'differs from release'
check_guard fast "burn is no longer a debit" internal/ledger/rules/v1/issuance.go 's/(holderKey, balance), amount/\1, protocol.Amount{}/' \
	"$releases_test TestStoredChain" 'FAIL: TestStoredChainReplaysFromGenesis/release_2'
check_guard fast "other hash in the transaction index" internal/storage/blocklog/index_table.go 's/0x9E3779B97F4A7C15/0x9E3779B97F4A7C17/' \
	"$releases_test TestStoredTransactions" 'FAIL: TestStoredTransactionsStayValidAndIndexed/release_1'
check_guard fast "old signing record unreadable" internal/storage/signer/record.go 's/formatVersion = 1/formatVersion = 2/' \
	"$releases_test TestStoredSigningRecord" 'format version is 1'
check_guard slow "old wire version dropped" internal/network/transport/preface.go 's/(WireVersion uint16) = 1/\1 = 2/' \
	"$cluster_test" 'node 2 has status .*release:6'
check_guard slow "state format that prevents a rollback" internal/storage/state/manifest.go \
	's/w.Uint32\(m.format/& + 100/; s/format := r.Uint32\(\)/& % 100/' \
	"$releases_test TestStored >/dev/null && $cluster_test" 'format version is 1[0-9]{2}'
check_guard fast "asset limit doubled" protocol/asset.go 's/MaxAssets += /&2 * /' \
	"$config_test" '\+ +"max_assets"'
check_guard fast "limit of signaled versions doubled" protocol/signal.go 's/MaxSignalVersions = /&2 * /' \
	"$config_test" '\+ +"max_signal_versions"'
check_guard fast "longer block interval allowed" protocol/parameters.go 's/(BlockIntervalMs: Range\{10), 10_000/\1, 20_000/' \
	"$config_test" '\+ .*20000'
check_guard fast "other seed of the proposer ranking" internal/ledger/election/ranking.go 's/seed: sha256.Sum256\(w/&[1:]/' \
	"$config_test" '\+ +"election_sample"'
check_guard fast "message kind renumbered" internal/network/wire/wire.go 's/(KindCredit +Kind) = 20/\1 = 21/' \
	"$wire_test" 'wire.Credit kind=21'
check_guard fast "new message sent to earlier releases" internal/network/wire/capability.go '/KindComplaint:/d' \
	"$wire_test" 'FAIL: TestEarlierReleasesGetOnlyTheKindsThatTheyKnow'
check_guard fast "unfrozen version declared frozen" internal/ledger/release/release.go 's/LastFrozenVersion = [0-9]+/& + 1/' \
	'go test -count=1 ./internal/ledger/conformance -run TestRulesDigestsAreFrozen' 'should have [0-9]+ item'
check_guard fast "field of conflict.json renamed" internal/synchronization/catchup/conflict.go 's/json:"second"/json:"other"/' \
	"$releases_test TestStoredFaultReports" 'conflict.json\[0\].second'

echo "$passed_count passed, $failed_count failed"
((failed_count == 0 && passed_count > 0))
