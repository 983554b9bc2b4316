# Payment files and commands under payment records

The target was a file of a million rows in 30 s on four local validators.

## Method

`nerova devnet up --validators 4` with 1 s blocks and 1,000 accounts, and `nerova transfer --file` with all four endpoints. Each row has an ID, a reference and a new recipient. The validators and the command shared 11 cores of a 32-core AMD EPYC machine whose other cores were busy. Release 5.1 ran its own validators at version 5.

| Build | Rows | Until the first receipts | Payments | Outputs | Total |
|---|---|---|---|---|---|
| 5.1, one run, stopped after 110 s | 1,000,000 | 73 s | 31 s | 6 s | Over 110 s, before any cancel of release 4's keys |
| Payment records alone, one run | 1,000,000 | 26 s | 31 s | 5 s | 62.3 s |
| With the changes 1 to 4, one run | 1,000,000 | 9 s | 23 s | 3 s | 35.0 s |
| With all changes, three runs | 1,000,000 | 8 to 9 s | 18 s | 3 s | 30.5, 29.7 and 28.9 s |
| 5.1, alternating with the next row | 100,000 | | | | 20.2, 19.5 and 20.5 s |
| With all changes | 100,000 | | | | 5.2, 5.0 and 4.9 s |

The benchmark `interfaces`, which sends everything to one node with TLS and tokens, took 46 s in one run. That gap was not examined.

## Changes

The changes were not timed one at a time. The figures are CPU time from profiles, or the phase that a change bounds.

1. **One proof for each leaf.** The check of the IDs was the worst gap: 15 s of CPU time in the command and about 20 s in a node. A proof with d siblings covers every key with the same first d bits, so the SDK sorts the state keys and requests one key for each leaf that it expects. It needs no change in the nodes. The gain depends on the state: 1,000 accounts have a few dozen leaves, and a state with more leaves than the file has rows gains only the second verification of each proof that this also removed. **No large state was measured.**
2. **A window that follows the network.** 32,768 transactions in flight meant 32,768 rows a block, or 31 s. The window is now the responses of the last three seconds, up to three quarters of a block, so a slow network gets no longer queue than before.
3. **Less serial work.** The progress line counted all rows every second (2.3 s), open rows were decoded twice (1.2 s), and a pattern ran on every cell (1.1 s). Receipts are recorded while the next chunk is signed.
4. **Concurrent formatting** of the results, which took 4.6 s on one core.
5. **Parsing beside validation** (1.9 s), and journal records of up to 12,288 rows, each of which costs two fsyncs.

The run now needs about 185 s of CPU time: 53 s in the command, of which signing is 17 s, and 130 s in the validators. That is 17 s on 11 cores. Nothing is sent during the first 7 s, which use one or two cores.

## Rejected

| Option | Why not |
|---|---|
| Send without reading the IDs, because the receipts report conflicts | If IDs have shifted, as row numbers do, the open IDs belong to paid rows. They would be paid before the first conflict's receipt arrives. |
| Drop the check for rows of release 4 under version 6 | It was dropped at first. A model that tested payments then had a file of release 4 paid again after IDs were added: no migration can list IDs that did not exist. Only a network that began at version 6 skips it now. |
| Drop the search of the recipient's statement for a co-signer without `--from` | The ledger marks only keys that have signed for another account, so a co-signer who never has would pay twice where release 5.1 refused. With `--from` there is no such read. |
| Cancel a transaction file without a read | A cancel has no contents, so it succeeded although release 4 had paid exactly that file. The same model found this, and then that a lookup before the cancel let a limited token stop nothing. The lookup now follows the cancel. |

## What the test of all orders excludes

`TestEveryOrderOfCommandsPaysAnIDOnce` pays each ID with two of the releases 4, 5.0, 5.1 and 6, before activation, before the migration and after it, also with a killed first client and with a corrected reference. It omits the orders in which the second client pays with a keyed format on an unmigrated account and cannot know of the first payment: release 4 after release 5.0 or after a killed client, and a correction in which release 4 takes part. Those remain known issues until the account migrates.

A script that reproduced double payments runs release 4 on a new network, where version 6 now fails its first payment with `result_19`. `TestCorrectedPaymentOfRelease4IsNotPaidAfterActivation` and `TestPaymentsOfRelease4ThatNoMigrationListsAreNotPaidOrCanceled` run its cases on an upgraded one.

## Numeric IDs

The 46 s through one node had nothing to do with TLS. That benchmark's IDs are row numbers, and every ID that starts with a digit went through the patterns for dates, which took 14 s for a million. A plain integer, and an ID whose first word is no month, now skips them. The same commit collects the rows in parts, which saves 1.3 s of copying in a profile.

Three alternating runs on a virtual machine without AVX-512, with lanes, and each network on 11 cores of its own:

| File | Before, s | After, s |
|---|---|---|
| Row numbers as IDs, through one node with TLS | 53.7; 46.5; 50.9 | 30.3; 30.4; 31.4 |
| IDs with a prefix, through four nodes | 36.2; 28.0; 30.3 | 32.9; 31.6; 30.5 |

The second file does not take the changed path. The two networks ran at the same time, and overlapped for longer after the change. **Both miss the target of 30 s by up to 3 s.** Afterwards, parsing an amount fell from 1.3 to 0.15 µs, which should save about a second; the file was not timed again. About 7 s still pass on one or two cores before the first row is sent.
