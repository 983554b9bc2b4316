#!/usr/bin/env bash
# Prints "NAME COMMIT" for each release of releases.toml, such as 5 and its correction 5.1.
# If the git history lacks any of the commits, it prints nothing, and the reason on standard error.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

names=() commits=() number=0 correction=0
while IFS= read -r line; do
	next_release=$((number + 1)) next_correction=$number.$((correction + 1))
	pattern="^($next_release|\"$next_correction\") = \"([0-9a-f]{40})\"[[:space:]]*\$"
	if [[ ! $line =~ $pattern ]]; then
		echo "releases.toml: expected $next_release or \"$next_correction\" = \"<40 hexadecimal digits>\", found: $line" >&2
		exit 1
	fi
	if [[ ${BASH_REMATCH[1]} == "$next_release" ]]; then
		names+=("$next_release") number=$next_release correction=0
	else
		names+=("$next_correction") correction=$((correction + 1))
	fi
	commits+=("${BASH_REMATCH[2]}")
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
	echo "${names[index]} ${commits[index]}"
done
