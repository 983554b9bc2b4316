#!/usr/bin/env bash
# Runs `buf breaking` on proto/ against each commit of releases.toml.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

pinned_releases=$(scripts/list_pinned_releases.sh)
if [[ -z $pinned_releases ]]; then
	echo "Skipping buf breaking: there is no pinned release to compare with."
	exit 0
fi
GOBIN=$PWD/.tools/protobuf go -C tools/protobuf install github.com/bufbuild/buf/cmd/buf

baseline_directory=$(mktemp -d)
trap 'rm -rf "$baseline_directory"' EXIT
while read -r number commit; do
	echo "buf breaking against release $number, commit $commit"
	git archive --prefix="$number/" "$commit:proto" | tar --extract --touch --directory "$baseline_directory"
	.tools/protobuf/buf breaking proto --against "$baseline_directory/$number"
done <<<"$pinned_releases"
