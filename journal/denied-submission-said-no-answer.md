# A denied submission said that no node answered

**Found by** a model that tested the clients.

**Symptom.** A transfer with a token of the scope `read` ended with "no node answered".

**Cause.** The node ends the stream, so the copy counts as unanswered, and the error omitted the endpoint's failure.

**Fix.** The unknown outcome quotes a permanent failure of the preferred endpoint.

**Cost.** None.

**Test.** `TestUnknownOutcomeNamesTheDenialOfTheToken` fails without the fix. The original script passes.

**What remains.** While a listed node is down, the submission waits for its deadline, whose error omits the denial.
