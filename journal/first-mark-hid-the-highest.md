# The first mark in memory hid a higher one

**Found by** a model that tested the operator's tools.

**Symptom.** Three validators changed their `RUNTIME_DIRECTORY` shortly after an image was taken, and later put that image back. Their overrides passed although the marks in the new directories proved eight more blocks, and a confirmed payment was lost.

**Cause.** The search ended at the first mark that was ahead of the record.

**Fix.** It reads every mark, and keeps the highest.

**Cost.** None.

**Test.** `TestCommandFindsTheHighestOfSeveralVolatileMarks` fails without the fix. The original script on four processes passes.
