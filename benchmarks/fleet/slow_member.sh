#!/usr/bin/env bash
# Runs nerova-N of its own directory as a slow validator. Install it beside the releases as
# slow-disk-N, which needs strace, or as half-core-N, which needs root and the cgroup cpu controller.
set -euo pipefail

name=$(basename "$0")
binary=$(dirname "$0")/nerova-${name##*-}
case $name in
slow-disk-*)
	# -D keeps the node as the runner's child, so that it gets the signals.
	exec strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_exit=300000 "$binary" "$@"
	;;
half-core-*)
	if [[ -e /sys/fs/cgroup/cgroup.controllers ]]; then
		group=/sys/fs/cgroup/nerova-half-core
		mkdir -p $group && echo +cpu >/sys/fs/cgroup/cgroup.subtree_control && echo '50000 100000' >$group/cpu.max
	else
		group=/sys/fs/cgroup/cpu/nerova-half-core
		mkdir -p $group && echo 50000 >$group/cpu.cfs_quota_us
	fi
	echo $$ >$group/cgroup.procs
	exec "$binary" "$@"
	;;
*)
	echo "file name is $name, expected slow-disk-N or half-core-N" >&2
	exit 2
	;;
esac
