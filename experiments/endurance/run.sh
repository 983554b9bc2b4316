#!/usr/bin/env bash
# Runs five validators and an archive with default settings under random faults.
# Four validators have volumes of VOLUME_SIZE, so they must prune. Needs root.
# Every 30 s, samples.tsv gets each node's memory, descriptors and disk use.
#
# Usage: run.sh NEROVA DIRECTORY DURATION_SECONDS VOLUME_SIZE
set -euo pipefail

nerova=$(realpath "$1") duration=$3 volume_size=$4 seed=$(date +%s)
script_directory=$(dirname "$(realpath "$0")")
mkdir "$2"
cd "$2"
cp "$nerova" nerova
"$script_directory/generate_scenario.py" "$duration" "$seed" >scenario.json

# The runner starts this wrapper, which moves a home onto its volume before the first start.
cat >nerova-6 <<WRAPPER
#!/usr/bin/env bash
if [[ \$1 == node && \$3 != */validator-0 ]] && ! mountpoint -q "\$3"; then
	mkfs.ext4 -q -m 0 -d "\$3" "\$3.image" $volume_size && mount -o loop "\$3.image" "\$3" || exit
fi
exec "$PWD/nerova" "\$@"
WRAPPER
chmod +x nerova-6

./nerova devnet run --scenario scenario.json --seed "$seed" --directory run --duration "${duration}s" \
	--accounts 1000000 --rate 1500 --bursts $((duration / 600)) --burst-rate 5000 --drain-timeout 60s \
	--reference-share 0.1 --settlement-share 0.02 --new-account-share 0.001 --keyed-share 0.1 --resign-share 0.005 >run.log 2>&1 &
runner_id=$!
until [[ -S run/validator-4/admin.sock ]]; do
	kill -0 "$runner_id"
	sleep 1
done

mapfile -t seed_flags < <(python3 -c '
import json
for validator in json.load(open("run/genesis.json"))["validators"]:
    print("--seed=%(public_key)s@%(peer_address)s" % validator)')
./nerova init --home archive --operator operator-0 --archive "${seed_flags[@]}" --advertised-address 127.0.0.1:7480 --api-address 127.0.0.1:7481
cp run/genesis.json archive/
sed -i "s|^genesis_balances = .*|genesis_balances = '$(realpath run/balances-*.entries)'|" archive/config.toml
for home in run/validator-?; do ./nerova peer add --home "$home" archive/descriptor.toml; done
./nerova node --home "$PWD/archive" >archive/node.log 2>&1 &
trap "kill $!" EXIT

while kill -0 "$runner_id" 2>/dev/null; do
	for home in "$PWD"/run/validator-? "$PWD/archive"; do
		process=/proc/$(pgrep -f -- "node --home $home" | head -1) || continue
		printf '%s\t%s\t%s\t%s\t%s\n' "$SECONDS" "${home##*/}" "$(awk '/VmRSS/ {print $2}' "$process/status")" \
			"$(find "$process/fd" -mindepth 1 | wc -l)" "$(du -sk "$home/data" | cut -f1)"
	done >>samples.tsv 2>/dev/null
	sleep 30
done
wait "$runner_id"
