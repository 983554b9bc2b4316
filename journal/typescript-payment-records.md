# Payment records in the TypeScript client and the checker's model

## A burst of payments

One transaction for each payment was not enough. Each `payOnce` of release 5.1 also opened its own request, sampled the block time by itself if the client was new, and checked the order of its public key several times, in JavaScript.

Each row has three alternating runs of one client against four local validators with blocks of 1 s and no statement index. The client and the validators shared three cores of a machine with a load average of 50 to 87. A single payment is the mean of five consecutive ones.

| Client | Protocol version | Single payment | Burst of 2,000 | CPU time of the burst | Its requests |
|---|---|---|---|---|---|
| 5.1 | 5 | 2.0 s, 10 requests | 37.2 to 38.3 s | 42.6 to 43.6 s | 15,562 to 17,872 |
| 6 | 5 | 2.0 s, 10 requests | 11.1 to 12.2 s | 13.4 to 14.9 s | 12,008 to 16,008 |
| 6 | 6 | 1.0 s, 1 request | 1.15 to 1.16 s | 1.1 to 1.2 s | 1 |
| 6, limited token | 6 | 1.0 s, 1 request | 1.16 s | 1.1 s | 1 |
| 6, limited token, one run | 5 | 2.0 s, 15 requests | 47 s | 29 s | 44,181 |

The second row is the joint gain of a cache of addresses, a shared sample of the block time and `node:http`. They were not measured apart. The third adds the records and `SubmissionQueue`, which sends the payments of one turn of the event loop as one batch. The limit is one block interval.

Before version 6, payments do not use the queue, and a limited token still causes [needless confirmations](typescript-burst-timeouts.md).

A receipt ends its call at once, but a refusal waits for the whole batch, because its proof may need later blocks.

## Dual-stack nodes

Node.js abandons each address of a host but the last after 250 ms. In a network namespace with a round trip of 300 ms and no route for IPv6, every request of release 5.1 failed with `ETIMEDOUT`.

| Option | Why not |
|---|---|
| `net.setDefaultAutoSelectFamilyAttemptTimeout` | It changes every connection of the user's program. |
| The package `undici`, with its own dispatcher | It is a new dependency for one setting. |
| Racing the addresses | That is the best behavior, but needs connection code of our own. |
| **`node:http` with the client's own agents** | Chosen |

The timeout is 1 s. A longer one would delay each new connection where IPv6 packets are silently dropped, and an attempt has only 5 s. In that namespace, the first request now takes 612 ms, and one after 6 s of silence 306 ms, because the connection stays open for 30 s.

## What the model found

The checker's model of version 6 was written from the specification, without reading the rules. It takes only the payload decoders from package `record`. It agreed with the vectors and with 3,000 random chains, except for one rule that was specified but not yet built.

Reading the order of the failures showed one defect. After a dated record was pruned, the ID could be reused or canceled, and a repetition of the *paid* payment then got `payment_conflict` or `key_canceled`. Both say "not paid", which invites a payment under a new ID. `too_old` now precedes them.

The trace of `devnet run` has no dated payments. Pruning was therefore checked by paying 3,000 dated IDs with a retention of 10 s on a network of `devnet up`, waiting until all were pruned, and then running `devnet run --continue`. The states equaled the model's, on a network that began at version 6 and on one that activated it.
