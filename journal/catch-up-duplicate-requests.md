# Catch-up filled a slow link with duplicates

**Found by** a model that tested consensus.

**Symptom.** A validator that had missed 19 MB of blocks returned at 4 Mbit/s. After 160 s it had received 77 MB, and reached height 14 of 195.

**Cause.** The request timeout assumed 8 MiB/s. Requests were repeated while their replies were still queued, and the duplicates delayed the next replies beyond the timeout again.

**Fix.** A second reply for a height proves that its request was slow and not lost. Each one halves the assumed link rate, from which the timeout and the window follow. Each block that needed no repetition raises the rate by 1/32. The same case is now current after 76 s and 35 MB, in one run. The gap alone would take 38 s, so some duplicates remain.

**Cost.** After duplicates, a lost request for large blocks is repeated up to 30 s later. A faulty peer can cause duplicates by answering late.

**Test.** `TestSlowLinkCarriesFewDuplicates`.

**Not tried.** The window of snapshot downloads starts at one request, which would also slow short replays on fast links.
