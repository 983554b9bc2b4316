# Splitting the replica into components

## Problem

`Replica` had 184 methods in 4,405 lines, and 23 of its 30 files read or wrote the struct of the current height. A function that looked like a question could act: `isDue` set the timer, and `isProposerChosen` fixed the eligible proposers, excluded transactions and could write the divergence report. Asking who proposes, even for a status request, could set a timer. The package's own tests covered 11% of it, because testing one rule meant filling in the private fields of all the others. Relaying, a new proposer ranking and a new flow controller would all have edited the same files.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Components that call back through an interface of the replica | The least work. The interface would need most of the 184 methods, and any call could re-enter the caller. |
| Components that hold the `Environment` and send by themselves | No effect types. But there would be no single place for sends, and a query could still set a timer. |
| Pure functions over copies of all inputs | The strictest. It copies the state of up to 1,000 peers for each event, and each kind of background work needs a request and a result type. |
| Components that return a list of effects, and read each other through read-only interfaces | Chosen. |

Details of the chosen design:

- A deadline is an effect, `Wake`, and not a `NextDeadline` method. Most deadlines apply only on the branch that just examined them, and a separate method would have to repeat those conditions.
- Background work is one effect, `Run`, with two closures. Its `Done` returns more effects. A script sees the task by name and decides when it ends, so it can end a round while a block executes.
- `peers.View` has no mutating method, but is no copy: its answers follow the table.
- The effect types are in `network/effect`, because catch-up is in a lower layer than consensus and returns them too.
- Signing stays in the replica. The record must be durable between the machine's decision and the send, and that order is easiest to audit in one function.

## How behavior was kept

The simulator draws a random number for each message, task and timer, so one additional or reordered call changes everything after it. We compared the checksum of all messages and a hash of all logs, seed by seed.

One side effect could not be removed under that comparison. The liveness test set the timer for the end of the vote grace period only if its caller happened to ask about a validator whose vote was late. Reproducing that would have meant returning a deadline from every question about proposers. A separate commit of three lines now sets that timer once per height. It changed the schedule of the seeds, and was the baseline for the rest.

| Step | Seeds compared | Differences |
|---|---|---|
| `restart.Guard` and `peers.Table` | 48 | 0 |
| All other components | 348 | 0 |

The plan was one comparison per component. After the first two, it was clear that each intermediate state needed adapters that the next step would delete, so the rest were connected in one step. We expected to have to bisect differences, and there were none.

## Result

`Replica` has 75 methods in 1,300 lines. Scripts cover 80% to 96% of each component's package, and 65% of `peers`, whose availability rules they did not include.

Reading the scripts' first recorded output against their comments found three that did not test what they claimed: a node that was not voting, a certificate signed for the wrong height, and a clock that stopped before the next batch. Output from `-rewrite` is evidence only once it has been read.

The scripts also showed an accident that we kept: a process's first cutoff is never earlier than 230 ms, because the zero value of the time of a proposer's replacement is the start of the process.

## What remains

- The forwarder and the readiness signaler change the mempool directly, and the builder adds its segments to the assembler's store.
- The replica still decides which kind of block to propose, which proposal passes the local checks, and how to resume from the signing record. Each of these reads several components, and only the simulator and the end-to-end tests cover them.
- Each event now allocates its list of effects. The cost was not measured.
