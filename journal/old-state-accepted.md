# Clients accepted old state as current

**Found by** a model that tested the SDKs.

**Symptom.** With two replaying nodes among seven, TypeScript returned a balance that was 132 s old. With one, it signed a transaction that had already expired. The Go client and the commands had no age limit.

**Cause.** When the local clock called a header old, the first other answer overruled it, and a replaying node is always first.

**Fix.** Both SDKs reject balances, key statuses, other state and the end of an open statement after 60 s. When a header and the local clock disagree, they ask every endpoint for a later block, wait for a majority and 500 ms more, and take the latest time. That overrules the local clock only if a majority of at least two answered. Go's asset list has no limit, because codes and scales never change and every payment command reads it.

**Cost.** A client with one endpoint and a clock that is over a minute ahead cannot read state: it cannot tell that from a node that replays the chain with a delay. It still submits.

**Tests.** `TestFastNodesThatReplayOldStateSetNeitherABalanceNorTheClock`, `TestSeveralNodesOverruleALocalClockThatIsAhead`; in TypeScript, "fast nodes that replay old state set neither a balance nor the clock". `TestReadReflectsEarlierReceiptOnAnyNode` read the state of a genesis that was an hour old, and now commits a block first.
