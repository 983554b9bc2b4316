# What a client may conclude from an answer

## Problem

Release 3 defined a refusal as "no node holds a copy from this call". Users read it as "not paid", and for resubmitted bytes the two differ. Tests against release 3 showed:

| Situation | Result |
|---|---|
| A paid transaction is resubmitted while its node is down, unavailable, overloaded or pruned | `*protocol.Refusal` in all cases |
| An unavailable node holds the transaction in its mempool | `was_admitted: false` |
| A stored receipt is requested without a quorum | An error after 15 s, because the client sent nothing to an unavailable node |
| An unauthorized mint loses its first node | No answer within the test's 60 s |
| The local clock is 10 minutes from block time | The expiry is 10 minutes off |

## Refusal or unknown

| Option | Result |
|---|---|
| Make only `unavailable`, `unknown` and `pruned` unknown | Incomplete. A quota refuses with `overloaded` before any lookup, and a node that limits the loading of old blocks answers `overloaded` for a transaction that it has found. |
| Remember which transactions this client signed and has not sent | Wrong once another client or process has submitted the stored bytes. |
| All four are unknown, unless the caller states `WithFirstSubmission` | Chosen. One function classifies every error, and the default is safe. |

The cost is that a program which treated `overloaded` as backpressure must pass the option.

That list of four was still too short. A node that lags refuses a paid transfer as `unknown_sender`, and so does a current node while a key is removed, although another node holds the transfer and executes it once the key is added again. Release 5 lists the five codes that *are* final instead, so a future code is inconclusive too.

| Option for a resubmission that the state refuses | Result |
|---|---|
| Prove the refusal, as after a lost copy | Unsound: the earlier copy has no known admission deadline, and signer sets can change back. |
| Withhold it until the receipt or the expiry | Correct, but a caller that omits the option waits two minutes to learn of a mistyped asset. |
| Return an unknown outcome at once, with the code | Chosen. Nodes report an inactive format before an expiry, so after the expiry both SDKs establish `expired` themselves; otherwise an outbox would resubmit forever. |

## A refusal after a lost copy

Release 3 proved three refusals with state proofs, which repeated the admission rules in the client. It had no case for issuers or validators, and version 4 adds more rules. It also stored the withheld refusal in the field that `overloaded` overwrites, and then returned the wrong one.

| Option | Result |
|---|---|
| Wait for a block after which the lost copy cannot be admitted, send the transaction again, and believe that answer | Built. It needs no knowledge of the rules, but a faulty node could deny a copy that an honest one had admitted. |
| Also ask a second node, if one responds | Built. The first node has just failed, so a client with two endpoints believed the faulty one alone, and TypeScript counted the same endpoint twice. That was less than release 3 had proven. |
| State proofs in both SDKs, and no refusal without one | Chosen. The conditions are sufficient and not complete, so a rule that the client lacks costs a wait for the expiry and never a wrong answer. |

The proofs now also cover issuers. An issuer can be replaced after a mint executed, so that proof counts only if the headers' asset table has not changed since the submission. A cancel or a governance transaction with an unknown signer, or a payment by replaced signers, waits for its expiry. TypeScript gets its admission deadline from a new `max_block_time_ms` in `SubmitBatch`.

Two attempts failed:

- The TypeScript client rotated through its endpoints, so each round sent the silent node a new copy and moved the deadline. The test ended after 180 s. It now skips that node while a refusal is withheld.
- A report said that a transaction with an inactive feature, sent during an outage, ended as `expired` after 150 s. Pausing or partitioning two of four validators for 20 s under release 3 did not reproduce it: of 1,200 such transactions, 1,174 got `feature_not_active` and none `expired`. The overwritten refusal is the probable cause.

## Block time

A heartbeat has the node's time, but a faulty node could move it forward and obtain a transaction that becomes valid later. A certified header can only be too old, which at worst makes a transaction expire. The client therefore asks four nodes for a header and keeps the latest. Monotonic time stops during a suspension, so a sample is dropped when wall and monotonic time diverge.

The first version sampled only every ten minutes. Block time jumps after a halt, so each transaction signed until the next sample had already expired, and payment files kept a lower bound of their own. Every verified header now raises the estimate. That version also made each `Sign` wait 4 s on a machine whose packets are dropped; now only the first one waits.

A transfer that was started during a halt of 135 s still expired at once: its node became current before the next block, and supplied the header from before the halt. That looks the same as a local clock that is ahead, so taking the later of the two times is wrong. Both clients now wait for the next header if the latest is more than 30 s behind. A client whose clock is that far ahead waits up to one block interval for a sample. If no block arrives within one call's timeout, the old header counts, because the block interval may be longer.

## Reporting a consumed key

A consumed key does not say which payment consumed it. Exit code 0 could hide a reused key, and exit code 4 invites a second payment, so it has code 6. A payment ID derives the key from the contents, and only then does a consumed key count as paid. A key derived from the ID alone would stop a changed amount from being paid, but could never report "paid" after pruning.
