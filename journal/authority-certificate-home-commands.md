# Commands with `--home` rejected an authority's certificate

**Found by** a model that tested the operator's tools.

**Symptom.** If the API certificate named only the node's DNS name, `status`, `upgrade` and `governance` with `--home` failed to verify it.

**Cause.** The commands dial 127.0.0.1, and required that name.

**Fix.** For the home's own node, they require a name of the home's certificate if it does not cover the dialed address. Other nodes are verified by their own names.

**Cost.** None.

**Test.** `TestHomeCommandAcceptsACertificateWithoutALoopbackName`.
