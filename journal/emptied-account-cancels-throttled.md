# A payment file that emptied its account ran at 100 rows a second

**Found by** a model that tested the clients.

**Symptom.** An account held exactly the total of a file. Every row was paid, but the command then canceled the rows' keys of release 4 for 43 to 57 seconds at 6,000 rows, and for 206 seconds at 22,000. The first build of release 5 sent no cancels, and took 5 seconds for 6,000 rows.

**Cause.** The cancels followed the last payment. The balance was then 0, so admission counted each as an entry without funds, of which a client may create 100 a second after a burst of 2,000.

**Fix.** If a file of over 1,000 rows would empty a balance, the run pays all rows but the last, cancels their keys in the last row's asset, and then pays the last row. A failed cancel does not stop that row.

**Rejected.** Admission could count a balance of 0 as funded, but then a key that holds nothing could grow the state at the full rate.

**Cost.** In such a file, the last row and the results wait for the cancels. Each file of over 1,000 rows reads its balances once more. If the account is empty for another reason, such as a concurrent payment, the remaining cancels still run at the low rate.

**Test.** `TestFileThatEmptiesItsAccountCancelsWhileItHasFunds`. `TestFileCancelsWithFundsAlthoughAnotherPaymentEmptiesItsAccount` is expected to fail: a cancel must follow its payment, and a client cannot keep others from spending the balance in between.

Delaying the last row of every large file until the cancels end would cover that test's case, and was rejected. A transfer that sweeps the account during the cancels would then take the last row's funds, which turns a slow run into an unpaid row.
