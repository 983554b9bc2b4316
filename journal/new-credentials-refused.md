# A new token or certificate did not work at once

**Found by** a model that tested the operator's tools.

**Symptom.** A token was refused directly after `token create`. Commands with `--home` failed TLS directly after `certificate activate`.

**Cause.** The node read the certificate once a second. An unknown token caused a reload only if none had done so in the last 100 ms.

**Fix.** An unknown token and each TLS handshake compare the file's identity, size and modification time, and reload it after a change. A revocation still takes up to a second, as documented.

**Cost.** One `stat` for each TLS handshake and each unknown token.

**Tests.** `TestEachNewTokenIsAcceptedAtOnce` and `TestActivatedCertificateIsServedAtOnce`.
