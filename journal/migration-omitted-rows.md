# A migration omitted an unpaid row, or exported an invalid ID

**Found by** a model that tested payments.

**Symptom.** Two files of release 3 had an equal unpaid row, and the second migration silently left it out. One exported ID in 3.4 million was refused as a time.

**Cause.** Equal rows share one key of release 4, and a key that something else has canceled is not exported, because that may be a copy of the same file. An old key without letters matches the syntax of a time.

**Fix.** A migration of release 3's state also cancels two derived keys: one for its state directory, and then one for any directory. A later migration that finds only the second exports the row under an ID of its own directory. The error lists every canceled row that is still not exported. Only an invalid ID gets the prefix `key-`, so no valid one changes.

**Cost.** Two more cancels for each unpaid row of release 3. If an earlier build migrated the first file, run that migration again before the second.

**Tests.** `TestMigrationExportsEqualUnpaidRowsOfTwoFiles`, `TestKeyWithoutLettersIsExportedAsAValidID`.
