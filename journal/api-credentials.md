# Scoped tokens and certificate renewal

## Problem

In release 3 every token could do everything forever, so the token in a Prometheus configuration could submit transactions and read every account. A node on loopback needed no token, although a reverse proxy makes any caller local. A tokens file that the node could no longer read kept revoked tokens valid. A certificate expired without notice, and a new one needed a restart.

## Where restrictions are stored

Release 3 must still open the home, and must not give a restricted token more than it has.

| Option | After a rollback |
|---|---|
| More fields on the line | Release 3 does not start, because the line is invalid. |
| A trailing comment, or a sidecar file with the scopes | Release 3 accepts the token without its restrictions. |
| A second file for restricted tokens | Safe, but revoking a client must change two files at once. |
| A line that starts with `#restricted` | Chosen. Release 3 reads a comment and refuses the token. |

The price is that new tokens do not work during a rollback. A restricted line with an unknown attribute permits nothing and does not stop the node, so a later release can add `accounts=` and still be rolled back.

Release 4 also accepted that release 3's `token revoke` does not see them. That was wrong: a client revoked during a rollback worked again after the next upgrade. Revoking every restricted token after a rollback would lock out all clients. Release 5 instead pairs each with a plain line that earlier releases do remove, by name or by ID. Its hash is the ID followed by 24 zero bytes, so using it needs a SHA-256 preimage. The restricted line names this dependency in a comment, because release 4 refuses a token with an unknown attribute. Release 4's own tokens get their markers at the next `token create` or `token revoke`; the node never writes the file.

## The default scope

A required `--scope` would break every script, and a default of all scopes would leave Prometheus with a token that pays. The default is `submit`, which lacks `monitor`. Scripts for banks keep working, and a scrape fails with a message that names the flag. A default expiry is itself a risk of an outage, so it has a log entry, a metric and an alert 30 days ahead.

## An unreadable tokens file

Refusing everyone at any read error would turn a shortage of descriptors into an outage. Keeping the old tokens ignores a revocation. `stat` needs neither a descriptor nor permission on the file, so it decides: with the same inode, size and modification time nothing changes, and otherwise no one is admitted.

## Renewal

Clients trust the self-signed certificate itself, which is deliberately not a CA, so no successor verifies under it. Replacing it at once would lock out every client. `certificate renew` therefore only writes the successor, and `certificate activate` serves it. An expired certificate has no clients left, and is replaced at once. The key stays, so activation replaces one file atomically.

An expired certificate does not fail `/readyz`, because a probe that verifies the certificate already fails, and the node still votes.
