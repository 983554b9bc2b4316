# `NEROVA_TOKEN_FILE` overrode the token of `--home`

**Found by** a model that tested the clients.

**Symptom.** A command with `--home` sent another operator's token to the home's node, and failed.

**Cause.** This variable, unlike the others, was read before the flag.

**Fix.** With `--home`, the variable applies only if the home has no token for the selected node.

**Cost.** To replace the home's token, pass `--token-file`.

**Test.** `TestHomeFlagOverridesTheTokenVariable`.
