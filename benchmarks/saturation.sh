#!/usr/bin/env bash
# Offers each of the comma-separated RATES of transfers a second to VALIDATORS local validators with
# CORES cores each, after a warm-up. For each it prints the goodput, the refusals, the latency of accepted
# transfers and a validator's CPU time. It uses the caller's cores, which must be one range. The load
# generator gets the remaining ones, or all if fewer than four remain. DURATION (default: 10s) is the length
# of each step, and WARM_UP (default: 2s) that of the two before them.
#
# Usage: benchmarks/saturation.sh NEROVA VALIDATORS CORES RATES [FLAG OF `nerova devnet run`...]
set -euo pipefail
binary=$(realpath "$1") validator_count=$2 core_count=$3 rates=$4
shift 4
first_rate=${rates%%,*} duration=${DURATION:-10s} warm_up=${WARM_UP:-2s}
steps="$((first_rate / 4)):$warm_up,$((first_rate / 2)):$warm_up,${rates//,/:$duration,}:$duration"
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
	--overload-retries 0 --steps "$steps" "$@" >"$directory/output" 2>&1 ||
	{ tail "$directory/output" >&2 && exit 1; }
# The table's last columns are the steps.
awk -F '  +' -v rates="$rates" '
	function read_row(row) { for (step = 1; step <= count; step++) row[step] = $(NF - count + step) }
	BEGIN { count = split(rates, offered, ",") }
	{ sub(/ +$/, "") }
	/^goodput/ { read_row(goodput) }
	/^refused;/ { read_row(refused) }
	/^accepted/ { read_row(latency) }
	/^blocks;/ { read_row(blocks) }
	/^cores/ { read_row(cores) }
	/^(payload|executed|prevote|committed)  / { read_row(times); for (step in times) stages[step] = stages[step] " " $1 " " (times[step] + 0) }
	END {
		for (step = 1; step <= count; step++)
			printf "%d of %d tx/s, %d refused, p50; p99 %s, %.2f cores, %.1f µs, blocks; failed %s, ms:%s\n", goodput[step], offered[step],
				refused[step], latency[step], cores[step], cores[step] * 1e6 / goodput[step], blocks[step], stages[step]
	}
' "$directory/output"
