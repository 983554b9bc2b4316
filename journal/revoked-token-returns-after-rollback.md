# A token of release 4 worked again after a revocation by release 3

**Found by** a model that compared the changelog with the promises, and reproduced with the three binaries.

**Symptom.** Release 4 created a token, and the node ran release 5. After a rollback, release 3 reported the client as revoked. Under release 5 the token worked again.

**Cause.** Release 3 reads a restricted token as a comment, and can only remove its [marker](api-credentials.md). Tokens of release 4 got one only at the next `token create` or `token revoke`.

**Fix.** A starting node adds the missing markers, under the lock of the token commands. Doing so at each reload was rejected, because the node could replace a file that an editor has only half written. A node that cannot write the file logs a warning and starts.

Release 5 also deletes a line that has lost its marker, at the same occasions. It used to keep the line, so the token worked again after a later rollback to release 4 (`TestTokenThatRelease3RevokedIsRemovedForRelease4`).

**What cannot be fixed.** If release 5 has never written the file, release 3 leaves it exactly as if that client had not been revoked, so no later release can tell. We gave a client a restricted and a plain token in two copies of a home. Release 3 revoked the client in one, and release 4 only the plain token in the other. The homes had identical bytes and the files the same mode, although the restricted token must fail in the first and work in the second. Release 4 is frozen and ignores markers, so it also accepts such a token if it runs directly after release 3. No layout helps there: release 3 removes only plain lines, and a plain line with the token's hash would lift its restrictions. Revoke the client again with release 4 or 5.

**Tests.** `TestTokenOfRelease4StaysRevokedAfterARollback`. `TestRelease3RevokesATokenThatRelease5HasNeverSeen` is expected to fail.

**Suspicions that were wrong.** On the real binary, `token revoke` keeps a symbolic link and the file's mode, `certificate activate` keeps the certificate's mode, and revocation and expiry each ended an open block stream and an open `WaitForReceipts` within a second.
