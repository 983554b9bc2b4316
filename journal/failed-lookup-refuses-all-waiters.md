# One failed receipt lookup ended the wait of every client

**Found by** a model that read the admission code.

**Symptom.** In a unit test, the block of one awaited ID was unreadable, and an unrelated ID was refused as `unavailable` too. The outcome stayed open, so clients had to ask again.

**Cause.** If a block commits while a batch registers, the node looks its IDs up again. After an error it refused every waiter of the node.

**Fix.** It refuses the waiters of that ID, and continues with the others.

**Test.** `TestFailedReceiptLookupRefusesOnlyItsOwnID`.
