#!/usr/bin/env bash
# Checks the files in deploy/. Requires promtool and systemd-analyze on PATH.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../deploy"

# Without --syntax-only, promtool requires the token file of an installed Prometheus.
promtool check config --syntax-only prometheus/prometheus.yml
promtool check rules prometheus/alerts.yml prometheus/signer_alerts.yml prometheus/gateway_alerts.yml
promtool test rules prometheus/alerts_test.yml prometheus/signer_alerts_test.yml prometheus/gateway_alerts_test.yml

# verify requires that the executable exists, and exits 0 after a warning about an unknown key.
unit_directory=$(mktemp -d)
trap 'rm -rf "$unit_directory"' EXIT
for unit in nerova.service nerova-signer.service nerova-gateway.service; do
	sed 's|/usr/local/bin/nerova|/bin/true|' "systemd/$unit" >"$unit_directory/$unit"
	if ! output=$(systemd-analyze verify "$unit_directory/$unit" 2>&1) || [[ $output == *"$unit"* ]]; then
		echo "$output" >&2
		exit 1
	fi
	# The threshold is in tenths of the exposure level, which runs from 0 to 10.
	systemd-analyze security --offline=true --threshold=15 "$unit_directory/$unit" | tail -n 1
done
