#!/usr/bin/env bash
# Usage: build_releases.sh OUTPUT_DIRECTORY
# Builds nerova-N for each release: the latest from the working tree, the others
# from their last commits in releases.toml. If nerova-N is a correction, such as 5.1,
# nerova-N-pinned is the release as it was first published.
# Concurrent runs may share the cache.
set -euo pipefail

LATEST_RELEASE=6

mkdir -p "${1:?usage: build_releases.sh OUTPUT_DIRECTORY}"
output_directory=$(cd "$1" && pwd)
cd "$(dirname "${BASH_SOURCE[0]}")/.."

cache_directory=$PWD/.tools/releases/$(go env GOVERSION)-$(go env GOOS)-$(go env GOARCH)
checkout_directory=$(mktemp -d)
trap 'rm -rf "$checkout_directory"' EXIT

build_release() {
	local source_directory=$1 output_path=$2 selection_flag=$3 has_git=false
	[[ -e $source_directory/.git ]] && has_git=true
	CGO_ENABLED=0 go -C "$source_directory" build -trimpath -buildvcs=$has_git "$selection_flag" -o "$output_path" ./cmd/nerova
}

# The source is a clone instead of an archive, so the commit that `nerova version`
# prints is the one that the go command found there.
build_pinned_release() {
	local number=$1 commit=$2 name=$3
	local cached_path=$cache_directory/nerova-$number-$commit source_directory=$checkout_directory/$name
	echo "$name: commit $commit"
	if [[ ! -x $cached_path ]]; then
		git clone --quiet --shared --no-checkout . "$source_directory"
		git -C "$source_directory" checkout --quiet --detach "$commit"
		# A commit before release 4 can hold later protocol versions, which its build tag excludes.
		build_release "$source_directory" "$cached_path.$$" "-tags=release$number"
		mv "$cached_path.$$" "$cached_path"
	fi
	# Unlike cp, install replaces a binary that is running.
	install "$cached_path" "$output_directory/$name"
}

pinned_releases=$(scripts/list_pinned_releases.sh)
if [[ -z $pinned_releases ]]; then
	echo "Building every release from the working tree, each limited to its protocol versions and peer capabilities."
fi
for number in $(seq "$LATEST_RELEASE"); do
	mapfile -t commits < <(awk -v number="$number" 'int($1) == number {print $2}' <<<"$pinned_releases")
	if ((${#commits[@]} > (number < LATEST_RELEASE ? 1 : 0))); then
		build_pinned_release "$number" "${commits[0]}" "nerova-$number-pinned"
	fi
	if ((${#commits[@]} > 0 && number < LATEST_RELEASE)); then
		build_pinned_release "$number" "${commits[-1]}" "nerova-$number"
	else
		echo "nerova-$number: working tree"
		build_release "$PWD" "$output_directory/nerova-$number" "-ldflags=-X=nerova.example/ledger/internal/ledger/release.numberLimit=$number"
	fi
done
