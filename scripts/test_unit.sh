#!/usr/bin/env bash
# Usage: test_unit.sh "PACKAGE..." [GO_TEST_FLAG...]
# Tests the given packages, except test/e2e.
set -euo pipefail

read -ra patterns <<<"${1:?usage: test_unit.sh \"PACKAGE...\" [GO_TEST_FLAG...]}"
shift
packages=$(go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' "${patterns[@]}")

concurrent_packages=''
isolated_packages=''
for package in $packages; do
	case $package in
	*/test/e2e) ;;
	# These use sockets or processes with real timeouts, so each has the cores to itself.
	*/client | */cmd/nerova | */examples/* | */internal/network/discovery | */internal/network/transport | \
		*/internal/node | */internal/node/* | */internal/payments/* | */internal/testnet/devnet* | */test/releases)
		isolated_packages+=" $package"
		;;
	*) concurrent_packages+=" $package" ;;
	esac
done

exit_code=0
for group in "$concurrent_packages" $isolated_packages; do
	# Some tests run the go command, whose inputs the test cache does not track.
	[[ -z $group ]] || xargs go test -count=1 -timeout 30m "$@" <<<"$group" || exit_code=1
done
exit "$exit_code"
