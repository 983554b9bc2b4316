# TypeScript made a paid ID read as canceled

**Found by** a model that tested the clients.

**Symptom.** Release 4 had paid an ID. `payOnce` with another letter case or order of legs returned `paid`, and every later call `canceled`, which invites a second payment.

**Cause.** It canceled the old key of the new spelling although the ID was open. Both SDKs then preferred that canceled key to a search of the statement.

**Fix.** TypeScript cancels the old key only beside a closed ID, as Go does. Both search before they report a canceled old key.

**Cost.** TypeScript reads one more key status for each payment ID.

**Test.** "an ID that release 4 paid never reads as canceled" in `devnet.test.ts`, and `TestCancelsAndConflictsBesideRelease4AreTrue/canceled_and_corrected` fails without the fix. The original script passes.
