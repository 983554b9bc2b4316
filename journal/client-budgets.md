# Budgets for what a client can hold

## Problem

Release 3 limited the number of calls, entries and connections, but not their bytes, and not the descriptors or state entries behind them. One client with a valid token could end a validator:

- A 4 MB batch of empty entries decodes to two million slice headers of 24 bytes, before the limit of 10,000 entries is checked.
- A request stayed in memory for its whole call, and a reply for 30 s if the client did not read it. A client could have 16,384 of either.
- Canceling a call searched all waiters of an ID once per entry, under the mutex that every receipt needs.
- The limit of 16,384 connections ignored `RLIMIT_NOFILE`, and a node that cannot open a file must exit.
- A settlement whose 16 legs form a cycle needs no funds and creates 15 permanent balances.

## Memory and connections

| Option | Result |
|---|---|
| A fixed number of bytes per client | The total grows with the number of clients. Dividing a total by that number starves the one busy client among many idle ones. Not built. |
| One semaphore for the node | A client that never reads its replies holds it, and all others wait. Not built. |
| Waiting instead of refusing | A waiting HTTP/2 stream still fills its 3 MiB receive window, and calls that hold one part while they wait for another deadlock. Not built. |
| A client may hold a fraction of what the others leave | Chosen. The mempool already had this rule. The total is bounded for any number of clients, and a lone client gets most of it. |

One type, `budget`, counts both bytes and connections. It replaced the limits on open calls, queued bytes and connections per client. Its weakness is that k clients that each take their share and keep it leave only 1/2^k of the memory, or 1/4^k with small calls. Each of them needs its own token.

A message is charged from its length prefix before it is read, so a refusal costs no decoding. Reading net/http showed two places where it holds memory that a handler does not see:

- It buffers up to a receive window for a handler that is not reading. So a unary call reads its body before any delay, and a stream pays for the window while it pauses.
- It sends the last 4 KB of a reply after the handler has returned, on the handler's goroutine. So the middleware flushes before it releases the call.

Allocations up to 512 KiB may use three quarters instead of one half. All callers of a node without tokens are one client, and a bank's bulk job should not fail its own single payments.

### Measurements

    go test ./test/e2e -v -run HeavyClient -budget-duration 10s [-budget-release 3]

One validator with 250 ms blocks, `RLIMIT_DATA` 1.5 GiB above its size at start and `RLIMIT_NOFILE` 256. The heavy client repeats each call a second after its answer. A second client pays again after each receipt, without retries, so 40 payments means one in every block. Each row is one run on 8 cores that other jobs kept at a load average of 18 to 38.

| Heavy client | Release 3 | Release 4: peak memory | Second client: payments; median; maximum |
|---|---|---|---|
| None | 34 MB; 40; 251 ms; 316 ms | 34 MB | 40; 251 ms; 307 ms |
| 100 batches of two million empty entries | Out of memory | 395 MB | 40; 250 ms; 305 ms |
| 1,000 copies of a batch of 10,000 transfers | Out of memory | 661 MB | 40; 251 ms; 278 ms |
| 2,200 unread replies of 10,000 refusals | Out of memory | 518 MB | 40; 250 ms; 381 ms |
| 7 calls that repeat one ID 10,000 times | 111 MB; 10; 791 ms; 4,809 ms | 136 MB | 40; 251 ms; 311 ms |
| 1,024 connections without a request | The API shuts down | 38 MB | 40; 249 ms; 342 ms |
| 1,024 connections, idle after one request | The API shuts down | 52 MB | 40; 251 ms; 307 ms |

Peak memory exceeds the 256 MiB that the client holds because the garbage collector lets the heap grow by up to 512 MiB. In a separate run, 20,000 small unread replies took 437 MB against a charge of at most 384 MiB, which supports the estimate of 24 KiB per call.

With both tokens under one client name, for 6 s, the payments kept a median of about 250 ms under every load of the table, and two were refused as `overloaded` during the unread replies. That run had one more change, which was not measured by itself: copies of pending transactions, like awaited IDs, no longer count toward the mempool share.

Closing a client's longest idle connection for a new one was at first unconditional. When all its other connections were busy, that closed the one that had just sent a receipt, under the next request. A connection must now have been idle for 250 ms.

The cost for ordinary load, in one run each of four validators at 3,000 tx/s with a burst of 10,000: p99 1,093 ms and 0.18 cores per validator on release 4, and 1,107 ms and 0.16 cores on release 3. The releases differ in more than the budgets, and the machine was as busy as above.

### Calls that do not wait

At first a call released its transactions' quota when it ended, although they stayed in the mempool. A client that submitted with `timeout_ms` 1 then always looked idle: it filled all 640 slots of a test's mempool instead of 560, and got the priority of a light client. The call's subscription now outlives it and releases each transaction at its outcome. An owner field in each mempool entry would not charge copies, but would give the mempool a second job.

## State growth

The ledger has no fees, and released rules cannot change, so this is admission policy.

| Option | Result |
|---|---|
| Require a funded signer in every settlement | It would refuse overdrafts that today get a final failure receipt, and exact offsets between empty accounts. One unit of any asset would defeat it. |
| One rate for all new entries | 10,000 keyed payments a second must pass, which is more than the circular settlements created. |
| Two rates, and one refusal | Chosen. |

Signers without funds can only succeed if the legs cancel out, so exactly that settlement is refused if it would create a balance. Entries that take no funds get 100 a second. The others get 10,000 a second after a burst of 10 million. An entry is counted once per batch, or the 256 keys of an outbox that share one entry would count 256 times.

A million keyed transfers to new accounts, each with its own key entry, took 43 s on one validator through the Go SDK with 25,000 in flight. None was refused.

The remaining limits: a funded client can add about 40 GB a day at each node that admits it, which no policy can tell from real payments. A validator on an earlier release, or a faulty one, applies none of this.

## Replies above 4 MiB

A batch of 10,000 receipts takes 5.9 MB. A default gRPC client reported `RESOURCE_EXHAUSTED` although every transfer had been paid.

| Option | Result |
|---|---|
| Refuse large batches | No count is safe, since each receipt can bring a header of 10 KB. It also breaks JSON clients that work today. |
| Omit the readable fields | It helps only up to about 8,000 receipts, and a client would read an empty `result_code`. |
| Report what does not fit as pending | Chosen. Clients must already handle that list. |

Blocks come in parts by default only over gRPC, because release 3's Go SDK speaks the Connect protocol and expects whole blocks. That SDK read all 44 blocks of the million transfers, the largest of 5.9 MB, and a gRPC client with a 4 MiB limit read them in 85 messages.

## Not covered

- The buffers of a connection are bounded by the number of connections, not charged in bytes. 6,000 idle HTTP/2 connections without TLS took 541 MB, so the 10,752 of one client take about 1 GB.
- A queued receipt of an old block keeps that block's header. Only the node's rate of loading old blocks bounds those, and it now counts signatures too.
- The rate of loading old blocks is the node's, so one client's lookups can make another's wait.
