# `transaction submit` paid an ID that a statement showed as paid

**Found by** a model that tested the clients.

**Symptom.** Release 4 had paid an ID with other contents. A file of the first build of release 5 paid it again, and a cancel of a file exited with 0.

**Cause.** Only `transaction create` searched the statement.

**Fix.** `submit` and the cancel of a file search too, and exit with 6. `submit` exits with 7 if the contents differ; the first fix omitted that comparison, as a model that tested it found.

**Cost.** Each reads up to 800 statement entries of each payer.

**Test.** `TestCancelsAndConflictsBesideRelease4AreTrue/paid_after_creation` fails without the fix. The original script passes.
