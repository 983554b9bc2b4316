# A slow link never completed a page of a statement

**Found by** a model that tested clients.

**Symptom.** With 1,000 unread credits and a link of 1 Mbit/s, `credits --use-index` failed without printing one.

**Cause.** Every attempt asked for 1,000 entries within the same timeout. Reconciliation and the lookup of a repeated payment did so too, as did TypeScript for statements and blocks.

**Fix.** Where the Go client reads every page, it starts with 125 entries for each node, doubles that after a fast full page, and quarters it after a timeout. Extending the timeout while bytes arrive was rejected, because a faulty node could then hold a read that another would answer. TypeScript tries the other nodes first, and then doubles the timeout of a node whose response had begun, within the call's own limit.

**Cost.** Three more calls at the start of a long statement. A page size that the caller chooses is not adapted.

**Test.** `TestStatementPagesShrinkOnASlowLink`, and `slow-link.test.ts` in TypeScript.
