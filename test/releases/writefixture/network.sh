# Founds and uses a network in the current directory, with only the commands of the
# binary $NEROVA. Each home uses up to three ports above one of the five arguments:
#   alpha           has nearly all the power, TLS, tokens and a statement index
#   bravo, charlie  are validators that have not started yet
#   reader          is a follower with a pending repair
#   delta           is a follower whose key is in the remote signer of the home "signer"
# An idle network of protocol version 6 takes over an hour to seal a block file, so it has none.
# The stored network of release 5.1 has one in the same format.
set -euo pipefail
trap 'jobs -p | xargs -r kill -KILL' EXIT

nerova() { "$NEROVA" "$@"; }
start_node() { "$NEROVA" node --home "$1" 2>/dev/null & }
start_signer() { "$NEROVA" signer run --home "$1" 2>/dev/null & }
stop_node() { kill "$1" && wait "$1"; }
get_field() { awk -v name="$1:" 'index($0, name) == 1 {print $NF}'; }
get_status_number() { nerova status --json | grep -oE -m 1 "\"$1\": *\"?[0-9]+" | grep -oE '[0-9]+$'; }
wait_for_status() { until (($(get_status_number "$1") >= $2)); do sleep 0.2; done; }
append_invoices() { seq -f "INV-%g,$payee,EUR,1.00" "$1" "$2" >>payments.csv; }

create_home() {
	nerova init --home "${@:2}" --advertised-address "127.0.0.1:$(($1 + 1))" --api-address "127.0.0.1:$(($1 + 2))"
}
create_home "$1" alpha --operator alpha --api-host localhost
create_home "$2" bravo --operator bravo
create_home "$3" charlie --operator charlie
create_home "$4" reader --operator alpha --seed alpha/descriptor.toml
create_home "$5" delta --operator alpha --seed alpha/descriptor.toml
export NEROVA_HOME=alpha
sed -i 's/^enabled = false/enabled = true/' alpha/config.toml
nerova peer add reader/descriptor.toml
nerova peer add delta/descriptor.toml
nerova token create --output bank.token bank
nerova token create --output auditor.token --scope read auditor
nerova token create --output revoked.token former-client
nerova token limit --rate 500 --failure-rate 50 bank
nerova token revoke former-client
nerova certificate renew

treasury=$(nerova key create treasury.key | get_field Address)
payee=$(nerova key create payee.key | get_field Address)
supplier=$(nerova key create supplier.key | get_field Address)
printf 'address,asset,amount\n%s,EUR,1000000.00\n' "$treasury" >balances.csv
cat >network.toml <<END
genesis_time = $(date -u +%FT%TZ)
protocol_version = 1
operators = [
  {name = "alpha", validator_count = 1, power_per_validator = 1000},
  {name = "bravo", validator_count = 1, power_per_validator = 1},
  {name = "charlie", validator_count = 1, power_per_validator = 1},
]
parameters = {network_name = "fixture", block_interval_ms = 250, activation_delay = 5}
assets = [{code = "EUR", scale = 2, issuer = "$treasury", supply = "1000000.00"}]
END
nerova genesis assemble --network network.toml --balances balances.csv --output genesis {alpha,bravo,charlie}/descriptor.toml
for home in alpha bravo charlie reader delta; do
	nerova genesis install --home $home --hash "$(nerova genesis show genesis/genesis.json | get_field 'Genesis hash')" genesis
done

# This genesis begins with the latest version, and no node runs it.
sed "s/^protocol_version = 1/protocol_version = $(nerova version | get_field Release)/; s/activation_delay = 5/&, payment_retention_ms = 60000/" network.toml >latest.toml
printf 'preferred_regions = ["east"]\nregions = {east = ["alpha", "bravo"]}\n' >>latest.toml
nerova genesis assemble --network latest.toml --balances balances.csv --output latest {alpha,bravo,charlie}/descriptor.toml

start_node alpha && alpha_process_id=$!
start_node reader && reader_process_id=$!
nerova status --wait-for voting
wait_for_status protocol_version "$(nerova version | get_field Release)"

nerova governance propose --set-region alpha=east --set-region bravo=west --prefer-regions east,west \
	--set-parameter payment_retention_ms=315360000000 --activate-not-before 2100-01-01T00:00:00Z
nerova account migrate --key treasury.key --release-4-ids <(echo Listed-1)
nerova transfer --key treasury.key --to "$payee" --amount 100 --reference Rent --receipt rent.receipts
printf 'from,to,asset,amount\n%s,%s,EUR,30\n%s,%s,EUR,10\n' "$treasury" "$payee" "$payee" "$treasury" >legs.csv
nerova transaction create settlement --file legs.csv --output unsigned.json \
	--signer "$(nerova key show treasury.key | get_field 'Public key')" --signer "$(nerova key show payee.key | get_field 'Public key')"
cp unsigned.json partial.json && nerova transaction sign partial.json --key treasury.key
cp partial.json signed.json && nerova transaction sign signed.json --key payee.key
nerova transaction submit signed.json --receipt settlement.receipts

# The first run pays five rows. The second is killed after it has sent five more,
# which follows record 2, and before it has stored their receipts in record 3.
echo payment_id,to,asset,amount >payments.csv
append_invoices 1 5
nerova transfer --key treasury.key --file payments.csv
append_invoices 6 10
"$NEROVA" transfer --key treasury.key --file payments.csv &
until [[ -e payments.csv.batch/00000002.record ]]; do :; done
sleep 0.03 && kill -KILL $!
[[ ! -e payments.csv.batch/00000003.record ]]
until nerova balance "$payee" | grep -F 130.00; do sleep 0.2; done

# One file is paid through an approval, and another is signed and never sent.
treasury_public_key=$(nerova key show treasury.key | get_field 'Public key')
printf 'payment_id,to,amount\nA-1,%s,2.00\nA-2,%s,2.00\n' "$supplier" "$supplier" >approved.csv
nerova approval create --file approved.csv --output approved.approval --signer "$treasury_public_key" --expires 10m
nerova approval sign approved.approval --key treasury.key
nerova transfer --file approved.csv --approval approved.approval
sed 's/A-/B-/; s/2.00/3.00/' approved.csv >payroll.csv
nerova transfer --key treasury.key --file payroll.csv --token-file auditor.token || [[ -e payroll.csv.batch/00000000.record ]]

nerova transaction create transfer --signer "$treasury_public_key" --to "$supplier" --amount 6 --payment-id Offline-1 --output keyed.json
nerova transaction sign keyed.json --key treasury.key
nerova transaction submit keyed.json
nerova reconcile "$supplier" --asset EUR --proof-directory proofs --save-only
nerova token create --output supplier.token --scope read --account "$supplier" supplier
(umask 077 && echo public-test-passphrase >passphrase)
NEROVA_PASSPHRASE_FILE=passphrase nerova key create --encrypt vault.key >vault.txt
nerova transfer --key treasury.key --to "$supplier" --amount 5 --payment-id Fee-1 --receipt fee.receipts
nerova account set-signers --from "$supplier" --key supplier.key --threshold 2 --receipt signers.receipts \
	--signer "$(nerova key show treasury.key | get_field 'Public key')" --signer "$(nerova key show payee.key | get_field 'Public key')"

# The customer ends with 12.00 and a reservation that expires before the network runs again.
customer=$(nerova key create customer.key | get_field Address)
reserve() { nerova hold reserve --key treasury.key --to "$customer" --amount 10 --payment-id "$1" --expires "$2"; }
nerova transfer --key treasury.key --to "$customer" --amount 5 --payment-id Dated-1 --created-at "$(date -u +%FT%TZ)" --receipt dated.receipts
nerova cancel --key treasury.key --from "$treasury" --payment-id Canceled-1
reserve Settled-1 1h && nerova hold settle --key customer.key --payer "$treasury" --payment-id Settled-1 --amount 8 --receipt settled.receipts
reserve Rejected-1 1h && nerova hold reject --key customer.key --payer "$treasury" --payment-id Rejected-1 --reason AC04
nerova account migrate --key customer.key --no-release-4-ids
nerova return --key customer.key --payer "$treasury" --original-id Settled-1 --payment-id Return-1 --amount 3 --receipt return.receipts
printf 'identifier,address\nDE02100100100000000001,%s\nBETAFRPP,%s\n' "$treasury" "$customer" >accounts.csv
cat >initiation.xml <<END
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>MAY-1</MsgId><CreDtTm>2026-05-04T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><InitgPty/></GrpHdr>
<PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2026-05-04</Dt></ReqdExctnDt>
<Dbtr/><DbtrAcct><Id><IBAN>DE02100100100000000001</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
<CdtTrfTxInf><PmtId><EndToEndId>E-1</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">2.00</InstdAmt></Amt>
<CdtrAgt><FinInstnId><BICFI>BETAFRPP</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf></PmtInf>
</CstmrCdtTrfInitn></Document>
END
nerova transfer --key treasury.key --file initiation.xml --accounts accounts.csv
reserve Expiring-1 5m

# Delta moves to a signer and back, which revokes that signer, and then to another one.
connect_delta() {
	nerova signer init --home "$1" --listen-address "127.0.0.1:$2" --metrics-address '' --key delta/node.key --genesis genesis/genesis.json
	nerova signer authorize --home "$1" delta --output credential.toml
	start_signer "$1" && signer_process_id=$!
	until nerova signer connect --home delta credential.toml; do sleep 0.2; done
	rm credential.toml
}
connect_delta former-signer $(($5 + 3))
nerova signer disconnect --home delta --key former-signer/node.key
stop_node "$signer_process_id"
connect_delta signer $(($5 + 3))
start_node delta && delta_process_id=$!
nerova status --home delta --wait-for following
stop_node "$delta_process_id"
stop_node "$signer_process_id"

nerova status --home reader --wait-for following
stop_node "$reader_process_id"
nerova repair --home reader
nerova backup backup
nerova statement --json "$payee" >statement.json
stop_node "$alpha_process_id"
