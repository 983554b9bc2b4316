# TypeScript calls that had waited through a halt failed at its end

**Found by** a model that tested the clients.

**Symptom.** With one listed node and a halt of over 60 s, waiting calls threw "state is ... ms old" as soon as the quorum returned.

**Cause.** The node is current before the next block commits, so its latest header is old. The client never retried a verification error. Go does retry this one.

**Fix.** The client asks the node for the header two heights later, because the next block may have been proposed before the halt. The error is final only if that header is invalid or too old as well. Retrying every such error was rejected, because a wrong local clock would then be reported only after `timeoutMs`.

**Cost.** A wrong local clock is reported two blocks later, or after `timeoutMs` if two blocks take over 3 s.

**Test.** "a read outlasts the old header that follows a halt".
