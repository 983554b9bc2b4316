# One wrong --from made a key need the flag for ever

**Found by** a model that tested the fix in [signer-omits-account](signer-omits-account.md).

**Symptom.** After a refused command with a wrong `--from`, every payment ID of that key exited with 2 unless it had `--from`.

**Cause.** The commands recorded the account before anything had shown that the key signs for it.

**Fix.** The first use of an account reads its proven signers. If the key is not among them, the record says so, and it is ignored while the ledger still proves that. Writing no record was rejected, because a lagging node can prove the signers from before the key was added. A record of a signer is never weakened, so it outlasts the key's removal. If no node answers, the key counts as a signer.

**Cost.** One read at the first use of an account, and one for each wrong account at each payment ID without `--from`.

**Test.** `TestWrongAccountIsIgnoredUntilTheKeySignsForIt`.
