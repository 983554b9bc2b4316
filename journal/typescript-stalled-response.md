# A stalled response outlasted TypeScript's timeouts

**Found by** a model that wrote a test for [slow links](slow-link-statement.md), which passed without its fix.

**Symptom.** If a server stopped within a response's body, the call outlasted both `attemptTimeoutMs` and `timeoutMs`.

**Cause.** In Node.js 20.20, the abort signal of the client's `fetch` no longer reached the body after a garbage collection.

**Fix.** The client reads the body through a pipe with the same signal.

**Cost.** One more stream for each response.

**Test.** "a response that stalls ends at the timeout" in `slow-link.test.ts`.
