# Refusing to vote for a block that creates money

## Problem

Validators compare their results with each other, so a defect that a quorum shares is committed. With a build that creates money on three of four validators, the block was final. Most operators run the same binary, so a shared defect is the likely kind.

## Where the check belongs

| Option | Verdict |
|---|---|
| A validity rule | If released rules ever violate it, no node could replay that block. It would also protect only version 4. |
| Audit the whole state afterwards | Too late, and impossible for each asset: a state key is a hash and does not name its asset. |
| Voting policy (chosen) | Works under every version. A node still commits what a quorum certified, and logs an error. |

## What it sums

My first design summed each transaction's effects, which needs no table and runs in parallel. It misses the classic defect. A transfer to the sender that reads one balance twice has the effects 100 to 90 and 100 to 110, which sum to zero, and then stores 110. It also trusts the code that turns effects into writes.

So the check compares the values that the store returned with the writes that the state root will cover, and derives each key's asset again from the signed bytes through `protocol/payment`, which the rules do not use. A write to any other key outside the system state is a violation too, which catches a credit in the wrong asset. Sums have a carry, because an underflow conserves money modulo 2^128. Effects are used only afterwards, to name the transactions.

It does not detect a defect that moves the wrong amount between the right accounts, or that lets the wrong key mint.

A second decoder is a second place to forget a format. My first commit omitted version 4's proposal from `protocol/payment`, so no validator would have voted for one. A test now compares the two lists of formats.

## Excluding the transaction

A proposer sends its outline before it executes, so it cannot drop the transaction from its own round without delaying every round. The existing disputes already do the rest: a validator names the transactions and times out, and the next proposer proposes the others. The one change is that the 30 s exclusion needs no prevotes for the block. That condition keeps a faulty proposer from censoring with false results, and a proposer cannot falsify another node's execution.

## Cost

The whole check took 1.5 µs and 5 allocations for each transfer of a block of 10,000, on an 8-core AMD EPYC with a load average near 50. A node spends about 26 µs on a transfer.

I first ran it beside the hashing of the state and assumed that this hid it. But hashing uses every core and the check one. In three alternating runs of `make bench` on 32 cores, p99 rose from 1,047, 1,047 and 1,061 ms to 1,057, 1,060 and 1,078 ms, measured together with other changes. Decoding and key hashing need only the transactions, so they now start with the execution.
