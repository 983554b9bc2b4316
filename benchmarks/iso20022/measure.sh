#!/usr/bin/env bash
# Usage: measure.sh DIRECTORY COUNT STEP...
# Times messages of COUNT transactions on a new network of 4 validators. A step is command, gateway or interbank.
# It needs bin/nerova, curl and GNU time.
set -euo pipefail
repository=$(cd "$(dirname "$0")/../.." && pwd)
nerova=$repository/bin/nerova count=$2
mkdir "$1" && cd "$1" && shift 2
go -C "$repository" build -trimpath -o "$PWD/generate" ./benchmarks/iso20022
trap 'kill $(jobs -p); wait' EXIT
"$nerova" devnet up --directory network > network.log 2>&1 &
until grep -q Ctrl-C network.log; do sleep 0.2; done
export NEROVA_HOME=network/validator-0
get_address() { "$nerova" key show "network/keys/account-$1.key" | awk '/^Address/ {print $2}'; }
printf 'identifier,address\nALFADEFF,%s\nDE02100100100000000001,%s\nBETAFRPP,%s\nFR7610000000000000000000002,%s\n' \
    "$(get_address 0)" "$(get_address 0)" "$(get_address 1)" "$(get_address 1)" > accounts.csv
"$nerova" gateway token create --client-tokens clients.txt --output token benchmark > /dev/null

print_statuses() { grep -o '<TxSts>[A-Z]*' "$1" | sort | uniq -c | xargs; }

# Usage: post_message LABEL KEY_INDEX ROUTE FILE. Each call has a new gateway, whose peak memory is thus that of one message.
post_message() {
    "$nerova" gateway --listen-address 127.0.0.1:0 --client-tokens clients.txt --accounts accounts.csv --key "network/keys/account-$2.key" > gateway.log &
    local pid=$!
    until grep -q Account gateway.log; do sleep 0.1; done
    curl -sS -X POST -T "$4" -H "Authorization: Bearer $(cat token)" -o report.xml -w "$1: %{time_total} s, " "$(awk '/^Gateway/ {print $2}' gateway.log)/v1/iso20022/$3"
    awk '/^VmHWM/ {printf "%d KB, ", $2}' "/proc/$pid/status"
    print_statuses report.xml
    kill "$pid" && wait "$pid" && rm gateway.log
}

for step; do
    case $step in
    command)
        ./generate -count "$count" -label command > message.xml
        for label in first repeated; do
            env time -f "command, $label: %e s, %M KB, %U + %S s of CPU" -o time.txt \
                "$nerova" transfer --key network/keys/account-0.key --file message.xml --accounts accounts.csv > command.log 2>&1 || tail command.log
            echo "$(cat time.txt), $(print_statuses message.pain.002.xml)"
        done
        ;;
    gateway)
        ./generate -count "$count" -label gateway > message.xml
        post_message "gateway, first" 0 outgoing message.xml
        post_message "gateway, repeated" 0 outgoing message.xml
        ;;
    interbank)
        ./generate -count "$count" -label interbank -type pacs.008 > message.xml
        ./generate -count "$count" -label interbank -type pacs.002 > status.xml
        post_message "pacs.008, outgoing" 0 outgoing message.xml
        post_message "pacs.008, incoming" 1 incoming message.xml
        post_message "pacs.002, outgoing" 1 outgoing status.xml
        ;;
    esac
done
