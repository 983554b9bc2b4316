# The Go SDK accepted an outdated statement without a header

**Found by** a model that compared the two SDKs.

**Symptom.** A statement up to the latest height passed although the node's state was ten minutes old.

**Cause.** The age came from the response's latest header. Releases 1 to 3 send none, and a faulty node can omit it.

**Fix.** The SDK then takes that node's latest header from a state proof, as the TypeScript SDK does.

**Cost.** One more request for each such page.

**Test.** `TestStatementWithoutAHeaderMustBeRecent`.
