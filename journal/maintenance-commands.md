# Maintenance commands take effect or change nothing

## Problem

We ran release 3's commands as an administrator would, on one validator with a 200 MB tmpfs volume.

| Action | Result |
|---|---|
| `peer add`, `token revoke` and `restore` as root on a service user's home | Exit code 0 and 8 paths owned by root; a linked `config.toml` became a regular file |
| `backup` from another mount namespace, as with `PrivateTmp` | "Wrote a backup", and no directory |
| `backup` to the node's nearly full volume | An error, and the partial copy left 0 bytes free |
| `restore` with `data/blocks` on a mount | `device or resource busy`, after the state was already renamed |
| `init` on a full volume | A key remained, so the next `init` would refuse |
| `repair` on one of two validators | 26 blocks in 27 s instead of 54 |
| `upgrade check` on an idle network | Passed |

## Ownership

1. Refuse root. It is safe, but `sudo nerova token revoke` is what people type in an emergency.
2. Change the owner of each new file, or of the whole tree afterwards. Each writer must remember it, a crash in between leaves the defect, and root would follow links that the service user controls.
3. Switch the effective user for the whole command (chosen). The flag `--home` installs it, so a new command needs no code. The few paths that the caller names are opened as the caller.

The price is that root cannot edit a file that the service user cannot write, such as a linked `config.toml` in `/etc`. We considered writing those as root, and did not: the service user could point the link at any file. The command refuses and names the file.

Switching only the effective user was wrong for `node`, which parses network input and could have become root again. It now sets its real and saved IDs too.

## Backups

The node used to write the files. Checking afterwards that the caller sees them turns a false success into an error, but gives no backup; it remains only for nodes of earlier releases. Passing a directory descriptor over the socket keeps the node's permissions and needs descriptor-relative paths in the state store. We chose a stream that the command stores. It also moves the hashing of the state out of the validator's process. We did not measure its speed; the limit of 100 MiB/s is unchanged.

A fixed reserve of 20% would refuse a backup of a few megabytes on a developer's full disk, so the reserve is at most the backup's size plus 1 GiB.

## Restores

A mount point cannot be renamed, and renaming a link moves the store to another volume. Instead of three cases, files always move inside the store directory. That is not one atomic step, so a commit file decides the outcome, and the next start repeats the remaining moves. An earlier release does not know that file: after a crash among those moves it finds no state and has to recover one.

## Restart checks

`can-restart` said yes to two operators at once when only one could stop. We considered a lease in the ledger, which needs a protocol change and fails when its holder dies, and turns by block height, which make the answer look random and add a minute's wait. The default now requires room for the largest other operator. Networks of fewer than seven equal operators can never have that, so the command says so at once instead of waiting, and they pass `--reserve-percent 0`.

The test of the manual ran the runbooks under `set -e`, which hid that a pasted rollback continues after a failed check. The steps are now chained, and a second test runs them in a plain shell.

## Typed files

Of 89 variants of `config.toml`, a network definition and a descriptor, as editors save them, 55 gave the expected result, 34 were refused and none was misread. Three messages did not name the cause: a no-break space was reported as `Â`, a quoted number by its Go field, and an empty descriptor as an invalid operator.

## A repair without a source

A node in a repair offers no state, so `repair` on every stopped validator deadlocked a network of intact disks. Our first answer was `repair --cancel`, which left the halt as the default. Serving the state during a repair would need it open while it is replaced. Now a repair that has changed nothing ends once every validator has refused, or after 10 s without an offer. That is safe because a diverged node has stored nothing of the disputed block: it executes the block again, and stops again if it still disagrees. A request that damage caused still waits.
