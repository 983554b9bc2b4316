# A co-signer who omitted --from paid an ID again

**Found by** a model that tested payment IDs.

**Symptom.** A key paid an ID for a shared account. The same command without `--from` paid it again from the key's own balance.

**Cause.** An ID belongs to an account, the default account is the key's own, and the ledger has no index from a key to the accounts that it signs for.

**Fix.** The commands record, for each network, that a key has acted for another account. From then on, that key needs `--from` to pay an ID, an idempotency key or a file.

Requiring `--from` of everybody would be complete, but breaks every documented payment command for the sake of few keys. Looking the ID up in the recorded accounts misses a payment that is still pending. Searching the recipient's statement needs an index and a token for the recipient.

The first version recorded only at `--from`. A model that tested it paid twice with a key that had signed offline, so `transaction sign` and `approval sign` record too.

**Cost.** A script that uses one key for both accounts must add `--from`.

**Test.** `TestSignerOfAnotherAccountMustNameThePayer` and `TestOfflineSignerOfAnotherAccountMustNameThePayer`.

**What remains.** On another machine, or without a writable home directory, there is no record. The command is then exactly that of a user who pays their own invoice with the same number, so nothing can tell the two apart.

The client cannot detect the risk either. It can prove state only by key, and the state keys of a signer set and of an ID are hashes that include the account, which is the missing input. Blocks name the account, but nodes prune them, statement indexes are optional, and a limited token reads neither blocks nor the recipient's statement. At such a node, every answer is equally consistent with a key that has never signed for another account, whose documented command must pay. A complete fix needs a provable index from keys to accounts, which is a change of the rules. A search of recent statements would narrow the gap, and was not implemented. `TestSignerOnAnotherMachineMustNameThePayer` is expected to fail.
