# Release 4 paid an ID that offline signers had paid or canceled

**Found by** a model that tested the clients.

**Symptom.** After `transaction submit` or an approval had paid or canceled an ID, a client or a signed file of release 4 paid it.

**Cause.** Only commands with `--key` [canceled release 4's key](payments-across-releases.md). Whoever submits a file has no key.

**Fix.** A transaction file carries the ID, release 4's operation and the signatures of a cancel of its key. A signer verifies offline that both keys follow from the ID, so a file cannot cancel another payment. `submit` sends the cancel once the ID's key is closed. A cancel exits with 6 if release 4 has paid since the file was created. `cancel --transaction` takes the old key from the file too.

Earlier builds reject unknown JSON members, but match names in any letter case and keep the last value. The new member is therefore `BODY`, before `body`, and they still open the file.

An approval has a signature for each row's cancel in each window, and the run sends those of the paid rows.

**Cost.** An approval takes twice the signatures and space. Its format had no room for them, so the first build of release 5 cannot open a new approval. A transaction file takes one more signature, transaction and block, or three for an issuer's cancel. The file reveals its payment ID.

**Still open.** The old key stays open if an earlier build signs or submits the file, or creates a cancel. A payment that it created [gets its cancels when it is signed](earlier-build-left-release-4-key.md).

**Tests.** `TestRelease4AndOfflineSignersPayOnce`, `TestRelease4CannotRepeatAnApprovedRow`, `TestDraftCancelsOnlyTheRelease4KeyOfItsOwnPayment`, and `TestReleases4And5PayOnce/old_draft`, in which release 4 signs a new file.
