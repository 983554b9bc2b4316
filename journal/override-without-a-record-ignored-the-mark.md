# An override of a missing record ignored the mark in memory

**Found by** a model that tested the fixes of the fence.

**Symptom.** Three validators put back files without `data/signer/` and `signing.mark`. Their overrides passed although the marks in memory were ten blocks ahead, and a confirmed payment was lost.

**Cause.** That mark was read only beside a record.

**Fix.** A missing record counts as an empty one, so the mark in memory raises `signing.mark`.

**Cost.** Such an override needs `--abandon-blocks-after`.

**Test.** `TestVolatileMarkProvesBlocksWithoutARecord` fails without the fix.
