#!/usr/bin/env bash
# Runs every fuzz target in the given packages. `go test -fuzz` accepts only one.
set -euo pipefail

duration=${1:?usage: scripts/fuzz.sh DURATION PACKAGE...}
shift

# `go test -list` prints a package's targets, then "ok" and its import path.
listing=$(go test -list '^Fuzz' "$@")
targets=$(awk '/^Fuzz/ {names[count++] = $1} /^ok/ {for (i = 0; i < count; i++) print $2, names[i]; count = 0}' <<<"$listing")
if [[ -z $targets ]]; then
	echo "no fuzz target in $*" >&2
	exit 1
fi

passed_count=0
failed_count=0
while read -r package target; do
	echo "== $package $target"
	if go test -run '^$' -fuzz "^$target\$" -fuzztime "$duration" "$package" </dev/null; then
		passed_count=$((passed_count + 1))
	else
		failed_count=$((failed_count + 1))
	fi
done <<<"$targets"
echo "$passed_count passed, $failed_count failed"
((failed_count == 0))
