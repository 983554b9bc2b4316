#!/usr/bin/env bash
# Prints "NUMBER COMMIT" for each release of releases.toml. If the git history
# lacks any of the commits, it prints nothing, and the reason on standard error.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

commits=()
while IFS= read -r line; do
	number=$((${#commits[@]} + 1))
	pattern="^$number = \"([0-9a-f]{40})\"[[:space:]]*\$"
	if [[ ! $line =~ $pattern ]]; then
		echo "releases.toml: expected $number = \"<40 hexadecimal digits>\", found: $line" >&2
		exit 1
	fi
	commits+=("${BASH_REMATCH[1]}")
done < <(grep -Ev '^(#.*|\[commits\])?[[:space:]]*$' releases.toml)

if ((${#commits[@]} == 0)); then
	echo "releases.toml pins no release" >&2
	exit 1
fi
if [[ ! -e .git ]]; then
	echo "No .git found: the commits of releases.toml are unavailable." >&2
	exit 0
fi
for commit in "${commits[@]}"; do
	if ! git cat-file -e "$commit"; then
		echo "Commit $commit of releases.toml is not in this clone (a shallow one needs git fetch --unshallow)." >&2
		exit 0
	fi
done
for index in "${!commits[@]}"; do
	echo "$((index + 1)) ${commits[index]}"
done
