# An undecodable request had no refusal detail

**Found by** a model that tested the API.

**Symptom.** A unary request of over 65,536 entries got HTTP 400 without a `Refusal`, and so did invalid JSON or protobuf.

**Cause.** Connect wraps a codec's error in its own, and calls no unary interceptor for it.

**Fix.** The codecs store the error in the message, and an interceptor returns it as `oversized` or `malformed`. Decoding in the middleware was rejected, because every valid request would be decoded twice.

**Test.** `TestUndecodableRequestHasARefusalDetail`.
