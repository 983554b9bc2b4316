#!/usr/bin/env bash
# Prints the number of each core that this process may use, up to its cgroup's CPU quota.
# Without taskset, no process can be limited to some of them, so it prints nothing.
set -euo pipefail

command -v taskset >/dev/null || exit 0
max_count=$(nproc)
if [[ -r /sys/fs/cgroup/cpu.max ]] && read -r quota period </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
	max_count=$(((quota + period - 1) / period))
fi
IFS=, read -ra ranges <<<"$(LC_ALL=C taskset -cp $$ | awk '{print $NF}')"
for range in "${ranges[@]}"; do
	seq "${range%-*}" "${range#*-}"
done | awk -v max_count="$max_count" 'NR <= max_count'
