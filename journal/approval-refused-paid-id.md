# `approval create` refused an ID that was already paid

**Found by** a model that tested the clients.

**Symptom.** A file with the row `PRO-21`, which an earlier build had paid, could not be approved. Its state directory also refused the file without that row.

**Cause.** The [check for dates](local-month-ids.md) covered every row of a new approval, whereas a run applies it only to open IDs.

**Fix.** The command reads the keys of both releases for each such row, and refuses it only if both are open. An open row stays refused beside paid ones, because the command has no state directory that would show a respelled ID.

No other command refuses an ID that the first build of release 5 accepted. Every build of release 5 refuses some IDs of release 4, such as `007`. That error advised a prefix unconditionally, which pays a paid ID again, and now names the exception (`TestRefusedIDIsNotAdvisedToBeRenamedIfRelease4PaidIt`).

**Cost.** Two key statuses for each such row.

**Test.** `TestApprovalRefusesAnIDWithALocalMonthOnlyIfItIsOpen`.
