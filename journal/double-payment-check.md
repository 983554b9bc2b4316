# Finding a double payment

## Problem

The checker knew that an ID executes once. A re-signed payment has several IDs, which different client machines may send, and no machine sees another's history.

## Options

| Option | Assessment |
|---|---|
| Track keys in the model | Needed for the results anyway. It passes a client that signs the copy with another key, because the ledger is then right to pay twice. |
| Send all copies from one machine | Removes the race between regions that the test is for. |
| Put the first line's number into the nonce | Needs no summary, but breaks the dense index by nonce, and misreads the nonces of other clients. |
| Give each machine's summary one bit per trace line | Chosen, together with the model. It costs 125 KB per million lines before compression, and nothing if no line refers to a keyed payment. |

The bit follows the committed result, not the client's answer, so a copy that succeeded unanswered counts. Fixtures with two successes on one machine, on two machines and under two keys each fail the check.

## Key ranges in the state digest

A state scan sees hashed keys, and took every value of 16 or 32 bytes for a balance. A key range has those sizes when its highest closed index is 28 to 31 or 92 to 95. The model therefore encodes its key ranges and adds the same ones to its digest, which also checks their layout and heights on a sample. It was written from the specification, and agreed with the rules on 3,000 random blocks of versions 1 to 4.

## The simulator

Its reference execution runs the nodes' rules, so it cannot see a defect in them. A separate check follows each payment's key through the committed results.

The first two mutations made the status of a key read wrongly. With the first, the embedded conformance vectors wrote an undefined status and the process stopped before any schedule ran, which proved nothing about the simulator; the second stopped too. A mutation that ignores a payment's key is caught at seed 4, and one that pays after a cancel at seed 1.

## Comparing keyed with plain transfers

The benchmark activates version 4 only near its end, so most keyed lines would be refused and leave the percentiles. `--restart-only` keeps its restarts on version 4. Keys are drawn from a second random stream, so both runs send the same payments at the same times, and traces without keys did not change.
