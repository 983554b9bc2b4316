# A repeated payment failed on its own receipt file

**Found by** models that read and tested the commands, as leads.

**Symptom.** Repeating a paid command with `--payment-id` and `--receipt` exited with 2, because the file existed.

**Cause.** The check for a new file did not look into it.

**Fix.** A file that verifies and shows a success with the same account, key and contents is accepted and left unchanged. Any other file, including the receipt of a failed attempt, is still refused before anything is sent.

**Test.** `TestReleases4And5PayOnce/repeated_with_a_receipt`.
