#!/usr/bin/env bash
# Runs one validator under the checker with uniform traffic on a large state, on
# two cores and in a memory cgroup, and then restarts it three times. It needs
# root and `make releases`. The phase "burst 1" (40 s to 140 s) is the measurement.
set -euo pipefail
if [ $# -ne 4 ]; then
	echo "usage: [CPUS=0,1] [ACCOUNTS=30000000] $0 DIRECTORY BALANCE_COUNT RATE MEMORY_BYTES" >&2
	exit 2
fi
directory=$1 balance_count=$2 rate=$3 memory_size=$4
account_count=${ACCOUNTS:-30000000}

cgroup=/sys/fs/cgroup/nerova-$$ limit_file=memory.max
if [ -d /sys/fs/cgroup/memory ]; then
	cgroup=/sys/fs/cgroup/memory/nerova-$$ limit_file=memory.limit_in_bytes
fi
mkdir -p "$directory/release" "$cgroup"
trap 'rmdir "$cgroup"' EXIT
echo "$memory_size" >"$cgroup/$limit_file"

# The import's page cache is charged to the runner, so the wrapper evicts it.
cat >"$directory/release/nerova-5" <<WRAPPER
#!/bin/sh -e
if [ "\$1" = node ]; then
	echo \$\$ >"$cgroup/cgroup.procs"
	dd if="\$3/data/state/pages" iflag=nocache count=0 status=none
fi
exec taskset -c "${CPUS:-0,1}" "$PWD/bin/nerova-5" "\$@"
WRAPPER
chmod +x "$directory/release/nerova-5"

cat >"$directory/scenario.json" <<SCENARIO
{"validators": 1, "initial_release": 4, "events": [
  {"at_ms": 143000, "action": "kill", "target": {"validators": [0]}},
  {"at_ms": 143001, "action": "start", "target": {"validators": [0]}},
  {"at_ms": 158000, "action": "upgrade", "release": 3, "target": {"validators": [0]}},
  {"at_ms": 172000, "action": "kill", "target": {"validators": [0]}},
  {"at_ms": 172001, "action": "start", "target": {"validators": [0]}}]}
SCENARIO

bin/nerova devnet run --directory "$directory/run" --cache-directory .devnet/cache \
	--release-directory "$directory/release" --scenario "$directory/scenario.json" \
	--accounts "$account_count" --filler-balances $((balance_count - account_count)) --account-skew 0 \
	--duration 180s --rate "$rate" --bursts 1 --burst-duration 100s --burst-rate "$rate"
