# A co-signer who omitted --from paid an ID again

**Found by** a model that tested payment IDs.

**Symptom.** A key paid an ID for a shared account. The same command without `--from` paid it again from the key's own balance.

**Cause.** An ID belongs to an account, the default account is the key's own, and the ledger has no index from a key to the accounts that it signs for.

**Fix.** The commands record, for each network, that a key has acted for another account. From then on, that key needs `--from` to pay an ID, an idempotency key or a file.

Requiring `--from` of everybody would be complete, but breaks every documented payment command for the sake of few keys. Looking the ID up in the recorded accounts misses a payment that is still pending.

The first version recorded only at `--from`. A model that tested it paid twice with a key that had signed offline, so `transaction sign` and `approval sign` record too.

Another machine has no record. Without `--from`, `transfer`, `transaction create transfer` and `approval create` therefore search the recipient's recent statement for the ID, under the keys of both releases, or for the plain key. They require `--from` if another account paid it, and the key signed that payment or is a signer of that account. A match of the ID alone would stop every tenant who pays `rent-2027-01` to one landlord. Testing the key against every payer in the statement would also catch pending payments, but takes up to 800 proven reads for each command.

**Cost.** A script that uses one key for both accounts must add `--from`. A keyed transfer without `--from` reads up to 96 pages of one more statement, and a file those of up to eight recipients. Without an index, that is one refused request for each node.

**Test.** `TestSignerOfAnotherAccountMustNameThePayer`, `TestOfflineSignerOfAnotherAccountMustNameThePayer` and `TestRecipientStatementMakesACosignerNameThePayer`.

**What remains.** On a machine without a record, the search finds nothing if no listed node has an index, which is the default, if the token does not cover the recipient, or if the payment is pending or older than 800 entries. The command is then exactly that of a user who pays their own invoice with the same number, so nothing can tell the two apart.

The client cannot detect the risk either. It can prove state only by key, and the state keys of a signer set and of an ID are hashes that include the account, which is the missing input. Blocks name the account, but nodes prune them, statement indexes are optional, and a limited token reads neither blocks nor the recipient's statement. At such a node, every answer is equally consistent with a key that has never signed for another account, whose documented command must pay. A complete fix needs a provable index from keys to accounts, which is a change of the rules. `TestSignerOnAnotherMachineMustNameThePayer` is expected to fail.
