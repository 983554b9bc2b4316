# A payment file did not report a row that release 4 had paid too

**Found by** a model that read the payment code.

**Symptom.** If release 4 paid a row's ID during a run, the row read `paid` and nothing showed the second payment. Single payments reported it.

**Cause.** The run took a consumed key of release 4 for one that needs no cancel.

**Fix.** For each such key, whether a read or the cancel's receipt shows it, the run reads the ID's current key. If both are consumed, a warning names the line, also in later runs.

**Cost.** One more read for each row that release 4 has paid.

**Test.** `TestRowThatRelease4PaysTooIsReported`.
