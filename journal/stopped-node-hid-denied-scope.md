# A stopped node hid that the token lacked a scope

**Found by** a model that tested the fixes of the clients.

**Symptom.** With a token of the scope `read` and one of four listed validators stopped, a transfer ended with only "context deadline exceeded".

**Cause.** The stopped node might accept the token, so the submission lasted until its context ended. [The earlier fix](denied-submission-said-no-answer.md) did not cover that error, and read only the preferred endpoint.

**Fix.** Both errors quote a permanent failure of any endpoint that the submission may use, without wrapping it. The submission keeps the failure of a stream that had its copy, because the next heartbeat clears that of the endpoint.

**Cost.** None. The call still lasts until its deadline.

**Test.** `TestContextErrorNamesAPermanentFailureOfAnyEndpoint` fails without the fix. The original script passes with the first and with the last validator stopped.
