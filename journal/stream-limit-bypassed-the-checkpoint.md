# A node's stream limit bypassed the client's checkpoint

**Found by** a model that read the fix for [low checkpoints](checkpoint-below-abandoned-end.md).

**Symptom.** Both SDKs returned a balance from a node of the abandoned chain, although they had the checkpoint. The node had to run an earlier build, and the client's 16 block streams had to be in use.

**Cause.** Such a node refuses the request for the checkpoint's header as a seventeenth stream, and the SDKs then accepted the certificate alone.

**Fix.** That refusal is now an ordinary failure of the node: the client tries the others, retries, and reports the limit. No other call of an earlier build returns the header of a given height.

**Cost.** A client with a checkpoint gets no answer while all its nodes run earlier builds and have no free stream for it. A submission then ends with an unknown outcome. Upgrading the node, or closing one stream, resolves that.

**Tests.** `TestStreamLimitDoesNotBypassTheCheckpoint`; in TypeScript, "the limit of block streams does not bypass the checkpoint". They replace the assertions that required the bypass.
