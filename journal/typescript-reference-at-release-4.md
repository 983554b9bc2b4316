# TypeScript could not search by reference at releases 3 and 4

**Found by** a model that tested the clients.

**Symptom.** `getStatement` with a `reference` failed with `invalid_argument`.

**Cause.** Those releases reject an unknown field in JSON.

**Fix.** The client repeats the request without the field. It already filtered the entries itself.

**Cost.** One more request for each page from such a node.

**Test.** "a statement omits the reference that releases 3 and 4 reject".
