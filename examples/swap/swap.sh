#!/bin/sh
# Payment against payment between two networks: Alice pays Bob on the first if and only if Bob pays Alice on
# the second. The script plays both parties, which in practice exchange only the ID, the amounts and the hash lock.
#
#     swap.sh FIRST_HOME SECOND_HOME ALICE_KEY BOB_KEY ASSET AMOUNT ASSET AMOUNT
#
# Each home is that of a node, such as DIRECTORY/validator-0 of `nerova devnet up`. It needs nerova and openssl.
set -eu
first_home=$1 second_home=$2 alice_key=$3 bob_key=$4 first_asset=$5 first_amount=$6 second_asset=$7 second_amount=$8

get_address() { nerova key show "$1" | awk '/^Address/ {print $2}'; }
get_field() { sed -n "s/^  \"$1\": \"\{0,1\}\([^\",]*\).*/\1/p"; }

# require_hold HOME PAYER PAYEE ASSET AMOUNT MIN_SECONDS fails unless the proven hold has these terms and lasts that long.
require_hold() {
	hold=$(nerova hold status --home "$1" --payer "$2" --payment-id "$swap_id" --json)
	actual=$(for name in status payee asset amount hash_lock; do echo "$hold" | get_field $name; done | xargs)
	remaining_ms=$(($(echo "$hold" | get_field deadline_ms) - $(echo "$hold" | get_field block_time_ms)))
	if [ "$actual" != "reserved $3 $4 $5 $hash_lock" ] || [ "$remaining_ms" -lt $(($6 * 1000)) ]; then
		echo "the hold is '$actual' for $remaining_ms ms, expected 'reserved $3 $4 $5 $hash_lock' for $6 s" >&2
		exit 1
	fi
}

alice=$(get_address "$alice_key") bob=$(get_address "$bob_key") swap_id=swap-$(openssl rand -hex 8)
secret_file=$(mktemp)
trap 'rm "$secret_file"' EXIT
openssl rand 32 >"$secret_file"
hash_lock=$(openssl dgst -sha256 -r "$secret_file" | cut -d ' ' -f 1)

echo "Alice, who alone knows the preimage, reserves for 48 hours"
nerova hold reserve --home "$first_home" --key "$alice_key" --to "$bob" --asset "$first_asset" --amount "$first_amount" \
	--payment-id "$swap_id" --hash-lock "$hash_lock" --expires 48h >/dev/null

echo "Bob checks that hold, and reserves for 24 hours, which leaves him a day to use the preimage"
require_hold "$first_home" "$alice" "$bob" "$first_asset" "$first_amount" $((47 * 3600))
nerova hold reserve --home "$second_home" --key "$bob_key" --to "$alice" --asset "$second_asset" --amount "$second_amount" \
	--payment-id "$swap_id" --hash-lock "$hash_lock" --expires 24h >/dev/null

echo "Alice checks Bob's hold and settles it, which reveals the preimage"
require_hold "$second_home" "$bob" "$alice" "$second_asset" "$second_amount" 3600
nerova hold settle --home "$second_home" --key "$alice_key" --payer "$bob" --payment-id "$swap_id" \
	--preimage "$(od -A n -v -t x1 "$secret_file" | tr -d ' \n')" >/dev/null

echo "Bob reads the preimage from the second network, and settles on the first"
preimage=$(nerova hold status --home "$second_home" --payer "$bob" --payment-id "$swap_id" --json | get_field preimage)
nerova hold settle --home "$first_home" --key "$bob_key" --payer "$alice" --payment-id "$swap_id" --preimage "$preimage"
