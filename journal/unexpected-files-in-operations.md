# Four operations assumed too much about their files

**Found by** a model that tested operations.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `restore --delete-state` deleted the state, and then failed on a backup that `verify` had passed. | A file server's directory, such as `.snapshot`, counted as a file of the store. | Only regular files count, and each must be readable before the deletion. | `TestRestoreIgnoresAForeignDirectoryInABackup` |
| After `move`, the old home was not fenced. | `cp -a` had copied `data/` as a symbolic link, so both homes had one record. That prevents a second signature, but deleting the old data would have lost it. | `move begin` refuses a destination that shares its record. | `TestMoveToAHomeThatSharesTheRecordIsRefused` |
| A backup with a node's home as `--base` later failed `verify`. | It linked a file to which the node appends. | The base must be a backup. | `TestHomeOfANodeIsRefusedAsTheBaseOfABackup` |
| A node denied a block that `unarchived/` held. | It read only the files with the closest first height, but those from before and after a restore overlap. | It reads every file that is close enough to hold the height. | `TestPrunedBlockIsFoundAmongOverlappingFiles` |

**Cost.** None.
