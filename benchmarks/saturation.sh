#!/usr/bin/env bash
# Offers RATE transfers a second to VALIDATORS local validators with CORES cores each, after a
# warm-up, and prints the goodput, the latency of accepted transfers and a validator's CPU time.
# It uses the caller's cores, which must be one range. The load generator gets the remaining
# ones, or all if fewer than four remain. DURATION (default: 10s) is the length of the last step.
#
# Usage: benchmarks/saturation.sh NEROVA VALIDATORS CORES RATE [FLAG OF `nerova devnet run`...]
set -euo pipefail
binary=$(realpath "$1") validator_count=$2 core_count=$3 rate=$4
shift 4
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
IFS=- read -r first_core last_core < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)

cat >"$directory/nerova-6" <<EOF
#!/usr/bin/env bash
first_core=\$(($first_core + \${VALIDATOR_INDEX:-0} * $core_count))
exec taskset -c "\$first_core-\$((first_core + $core_count - 1))" "$binary" "\$@"
EOF
chmod +x "$directory/nerova-6"
first_load_core=$((first_core + validator_count * core_count))
if ((last_core - first_load_core < 3)); then first_load_core=$first_core; fi

taskset -c "$first_load_core-$last_core" "$binary" devnet run --directory "$directory/run" --release-directory "$directory" \
	--validators "$validator_count" --node-env 'VALIDATOR_INDEX={index}' --accounts 1000000 --seed 1 --skip-state-scan \
	--overload-retries 0 --steps "$((rate / 4)):2s,$((rate / 2)):2s,$rate:${DURATION:-10s}" "$@" >"$directory/output" 2>&1 ||
	{ tail "$directory/output" >&2 && exit 1; }
# The table's last column is the last step.
awk -F '  +' '
	{ sub(/ +$/, "") }
	/^goodput/ { goodput = $NF + 0 }
	/^accepted/ { latency = $NF }
	/^blocks;/ { blocks = $NF }
	/^(executed|prevote|committed)  / { stages = stages " " $1 " " ($NF + 0) }
	/^cores/ { cores = $NF + 0 }
	END { printf "%d tx/s, p50; p99 %s, %.2f cores, %.1f µs, blocks; failed %s, ms:%s\n", goodput, latency, cores, cores * 1e6 / goodput, blocks, stages }
' "$directory/output"
