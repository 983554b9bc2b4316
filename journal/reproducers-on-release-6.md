# The bugs of release 5 on release 6

Each bug that release 5.1 fixed or left open has a script that shows it on real processes. Those scripts are not part of this repository. None had been run since the work on release 6 began. The question was whether lanes, payment records and the new timing had brought one back. None had.

## Method

The 67 scripts ran on 7589ef32, each in its own network namespace, on a machine that other work overloaded. Many name the binary `nerova-5`, which is now the pinned release 5.1 and would have tested nothing new. They got a release directory in which that name is the current build.

The scripts that found their own network ask for protocol version 5 or an earlier one, and those that use `devnet` now get version 6. An adapted copy of each ran at the other version too, except two about file ownership that need version 4.

| Runs | Scripts | Bug absent | Bug shown | Set-up failed |
|---|---|---|---|---|
| Unchanged | 67 | 63 | 0 | 4 |
| Those that use `devnet`, at version 5 | 29 | 28 | 1, a known issue | 0 |
| The others, at version 6 | 36 | 35 | 1, from the script's own delay | 0 |

## Cases that needed a separate run

| Case | Why | Result |
|---|---|---|
| `can-restart` beside a validator of release 3 with a missing link | Release 6 refuses that peer | With release 4 in its place, and at version 6, the approved restarts left a longest gap of 1.1 s. |
| Two files of release 3 with an equal unpaid row, and a file of release 4 whose exported ID has only digits | Release 6 no longer finishes such files | Release 5.1 exported every unpaid row, and release 6 paid each once: at version 5, and at version 6 after the account's migration. |
| Four ways to pay twice beside release 4 | A network that begins at version 6 refuses the keys of release 4 | At version 5, three pay once, and an ID of release 4 with a corrected reference pays again, as the README says. Across the activation, see below. |
| A full validator that must feed its archive, at version 6 | An idle network makes one block a second. Under load, payments pause before the volume is full | With load and a volume that was shrunk after six minutes, the archive caught up and the validator voted again. Without load, the script's volume had 196 kB and was full after 303 s; the archive caught up, and the validator still waited for space 75 s later. |
| Two restores after pruning, at version 6 | They need 4,096 blocks | With added load, no block was lost. |
| 800 connections at once, at version 6 | All were closed without a response in one run | The script needs 3 to 4 s of CPU time for its TLS handshakes before it writes any request, and a node closes an unauthenticated connection after 10 s. On a quarter of a core it wrote after 17 s and failed at version 5 too. When it wrote after 3 and 4 s, all 800 got a response. |

## The open defects of release 5.1

| Defect | Checked with | Result |
|---|---|---|
| A balance column, or a title that means thousands | The command, at both versions | Refused, also with either column ignored. Plain titles pass. |
| A conflict beside 16 subscribers | The command | Exit code 7 |
| A co-signer omits `--from` on another machine | The command | Refused at version 6. Paid twice at version 5, as the README says. |
| Two orders of a settlement's legs with one key | The commands | Paid once. Version 5 refuses to create the second order. |
| One approval on two machines | The command, in turn and at once | One run reports the rows. |
| IDs that differ in letter case | The command, and a file | A conflict that names both spellings at version 6. Version 5 does not store the spelling. |
| An ID of release 4 with a corrected reference | The commands, across the activation | Refused before the migration, and after one that lists the ID. **Paid again after a migration without the list.** Such a migration is [now refused](#a-migration-without-the-list). |
| Balances between the legs of a ring | `reconcile --csv` | Every row has 40.00. |
| Key rotations, frozen subscribers, bursts of connections | Their scripts | None shows. |
| Payment IDs and subscribers under load | One validator at 44,000 tx/s, 9% with IDs, and four `credits` | Nothing was refused, the p99 was 1.2 s, and no subscriber lagged by more than a block. |
| 1% loss at an MTU of 1,500 | Five validators in five regions with BBR | 3,001 of 3,000 tx/s, with a p99 of 1.5 s |
| A frozen account sends 50,000 transfers in 10 s | A node | 2,898 committed, and the metrics name the client. |
| A follower's warnings, and a slipped activation | A follower for 40 s; the end-to-end test | No warning about a validator; the slip is explained. |
| A proposer omits the traffic of one node | The simulator | Suspended on 16 of 16 seeds |
| A correct proposer's round trip rises to 620 ms | The simulator | Suspended on 0 of 40 seeds |
| The mutation `lock_ignored` | Random schedules | Caught at seed 12 |
| An image after an override with a fast clock, missing BBR, the kernel's timeout, distant dual-stack nodes, pings during slow reads, and a partial chain in the checker | Only their unit tests | They pass. |

## A migration without the list

The list was optional, so the shortest command was the unsafe one, and the manual's examples for both SDKs returned no IDs.

| Option | Result |
|---|---|
| Derive the list from history | Release 4 sent only a hash of the ID and the contents. |
| Exempt accounts that provably paid no ID | The state cannot list an account's keys. Release 4 can pay until the migration, so a late first credit proves nothing, and a former issuer has minted without a balance. Statements are pruned and can omit entries. Only a network that began at version 6 is exempt, and an account that has migrated. |
| An empty file states that there is no ID | A failed export leaves one too. |
| Require the list or `--no-release-4-ids` | Chosen, also for `transaction create migrate`. |

In Go, `nil` was an empty list, and is also what a missing map entry returns, so it is now refused. TypeScript already required an array, and takes `undefined` from `planMigration` as no migration. Payment files, approvals and the gateway never migrate an account. A false statement or an incomplete list remains a known issue.

## What the runs found besides

- A proposer whose round trip grows by 0.9 s is suspended on 8 of 40 seeds, where 2 were measured when the deadline was introduced. In the one trace that was read, the reason was `late_block`. The commit that raised the share was not searched for. The known issue now has the new share, and the test keeps its stricter one.
- Partitions of 1.5 s suspend a correct proposer on 1 of 40 seeds, like those of 2.5 s. It is reported for omissions two heights after the stall, and only the first height after one is exempt.
- An approval of one row with the default validity needs 3,001 signatures, against 241 in release 5.1, because of its [markers](approval-reported-twice.md#release-6-an-election-on-the-ledger). A slow signer made one script take 90 s. The page on keys had omitted them.
- The count of a client's pending credits was discarded at its limit, on the assumption that a canceled call reports no outcomes. It does report them, so the limit now only omits new balances.
