# Signature batches across connections

**Problem.** A transfer in a request of its own cost a node five to seven times as much as one in a batch. Its signature was checked alone, with two square roots for its hints.

**Decision.** Requests of up to 16 signatures join one open batch, which its first request verifies. A batch starts at once if none has started for 5 ms, or when it has 48 signatures. An idle node thus adds no delay, and a busy one at most 5 ms.

One invalid signature makes its batch fall back to single checks. A client therefore shares only after its first receipt, and not for a minute after an invalid signature. Its requests then take a whole slot of its lane again. While it shares, a slot admits 64 entries instead of one request, or no batch could form from one client's connections.

## Measurements

`bin/interfaces -node-cpus 0,1 -groups singles`: 3,000 transfers a second through one of four validators, with TLS, on a busy AMD EPYC with AVX-512. The figures are that node's whole CPU time for each transfer in µs, in three alternating runs.

| Requests | Before | After |
|---|---|---|
| One transfer, JSON, a connection for each pending request | 400; 350; 420 | 290; 320; 340 |
| One transfer, gRPC, 200 connections | 420; 420; 400 | 290; 350; 390 |
| 100 transfers, gRPC | 56; 58; 58 | 65; 66; 59 |
| One transfer, gRPC, beside a client with invalid signatures | 490; 480; 460 | 420; 400; 430 |
| The p99 of those transfers, in ms | 1,040; 1,400; 1,058 | 1,126; 1,142; 1,249 |

Batches of 100 do not take the changed path, and we did not find why they were slower in these runs.

**A wrong guess:** that signatures were most of the factor. The gain is about a fifth, and a single request still costs five times a batched one. In a profile after the change, signatures and hints have 3% of the samples, and the rest of admission 12%. HTTP/2, TLS and their system calls, the scheduler, and the stacks of 3,000 waiting handlers have most of the rest. A program that needs the lower cost uses `Settle` or `SubmitBatch`.

## Options that were not built

- **Batch only what arrives during the previous verification.** It never waits, but at 3,000 requests a second that is rarely a second request, and a batch has a fixed cost of two single signatures.
- **A batch for each client.** It needs no trust, but 1,000 clients with three requests a second would gain nothing.
