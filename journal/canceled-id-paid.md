# A canceled ID was paid

**Found by** a model that tested payments.

**Symptom.** After `cancel --payment-id` exited with 0, a signed file of release 4 paid that ID.

**Cause.** The cancel closed only the ID's new key.

**Fix.** The command and `CancelPayment` also [cancel the old key](payments-across-releases.md), and report a payment that release 4 made before that. A cancel in a transaction file needed [its own fix](offline-files-left-release-4-key.md).

**Cost.** Two more transactions, or four for the asset's issuer, because the command does not name the payment's kind.

**Test.** `TestReleases4And5PayOnce/canceled_draft` submits the file with both releases.
