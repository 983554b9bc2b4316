# A canceled ID was paid

**Found by** a model that tested payments.

**Symptom.** After `cancel --payment-id` exited with 0, a signed file of release 4 paid that ID.

**Cause.** The cancel closed only the ID's new key.

**Fix.** The command and `CancelPayment` also [cancel the old key](payments-across-releases.md), and report a payment that release 4 made before that. A cancel in a transaction file still closes only the ID's key, as a model that tested the clients showed: `TestRelease4AndOfflineSignersPayOnce` is expected to fail.

**Cost.** Two more transactions, or four for the asset's issuer, because the command does not name the payment's kind.

**Test.** `TestReleases4And5PayOnce/canceled_draft` submits the file with both releases.
