# Early votes of an abandoned chain stopped a validator

**Found by** a model that tested the fixes of the core.

**Symptom.** A validator lagged and was paused while the others abandoned lost blocks. It rejoined, and near the old chain's end either stayed in `catching_up` or stopped as `diverged`.

**Cause.** It had kept each peer's last messages for later heights. At those heights they formed a commit certificate for an abandoned block.

**Fix.** A new session discards the early messages of its peer.

**Cost.** After a reconnection, a lagging node may download a block whose votes it had.

**Test.** `TestNewSessionDiscardsTheEarlyMessagesOfItsPeer` fails without the fix.

**Rerun.** The original case passed twice. In a third run all four validators stopped on conflicting certificates at height 8. The paused one had apparently stored a block above the backup, which is a real fork.
