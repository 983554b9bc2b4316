#!/usr/bin/env bash
# Checks the files in deploy/. Requires promtool and systemd-analyze on PATH.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../deploy"

# Without --syntax-only, promtool requires the token file of an installed Prometheus.
promtool check config --syntax-only prometheus/prometheus.yml
promtool check rules prometheus/alerts.yml
promtool test rules prometheus/alerts_test.yml

# verify requires that the executable exists, and exits 0 after a warning about an unknown key.
unit_directory=$(mktemp -d)
trap 'rm -rf "$unit_directory"' EXIT
sed 's|/usr/local/bin/nerova|/bin/true|' systemd/nerova.service >"$unit_directory/nerova.service"
if ! output=$(systemd-analyze verify "$unit_directory/nerova.service" 2>&1) || [[ $output == *nerova.service* ]]; then
	echo "$output" >&2
	exit 1
fi
# The threshold is in tenths of the exposure level, which runs from 0 to 10.
systemd-analyze security --offline=true --threshold=15 "$unit_directory/nerova.service" | tail -n 1
