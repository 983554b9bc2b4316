#!/usr/bin/env bash
# Runs nerova-N of its own directory under the limit that its file name selects:
#   slow-disk-N  Each fsync takes 300 ms longer. Needs strace.
#   half-core-N  Half a core. Needs root.
#   cold-N       MEMORY_BYTES of memory, page cache included. Needs root.
set -euo pipefail

name=$(basename "$0")
binary=$(dirname "$0")/nerova-${name##*-}

# Usage: join_cgroup CONTROLLER VERSION_2_FILE VERSION_1_FILE LIMIT
join_cgroup() {
	local root=/sys/fs/cgroup limit_file=$2
	if [[ -e $root/cgroup.controllers ]]; then
		echo "+$1" >$root/cgroup.subtree_control
	else
		root+=/$1 limit_file=$3
	fi
	mkdir -p "$root/nerova-$name"
	echo "$4" >"$root/nerova-$name/$limit_file"
	echo $$ >"$root/nerova-$name/cgroup.procs"
}

[[ ${1:-} == node ]] || exec "$binary" "$@"
case $name in
slow-disk-*)
	# -D keeps the node as the runner's child, so that it gets the signals.
	exec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=300000 "$binary" "$@"
	;;
half-core-*) join_cgroup cpu cpu.max cpu.cfs_quota_us 50000 ;;
cold-*)
	join_cgroup memory memory.max memory.limit_in_bytes "${MEMORY_BYTES:?}"
	# The import's page cache is charged to the runner. The third argument is the home directory.
	[[ ! -e $3/data/state/pages ]] || dd if="$3/data/state/pages" iflag=nocache count=0 status=none
	;;
*)
	echo "file name is $name, expected slow-disk-N, half-core-N or cold-N" >&2
	exit 2
	;;
esac
exec "$binary" "$@"
