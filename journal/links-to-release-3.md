# can-restart ignored missing links to release 3

**Found by** a model that tested operations.

**Symptom.** Six of seven operators ran release 5 and one ran release 3, with one of its links missing. `can-restart` approved a restart with one operator in reserve. When both stopped, no block committed.

**Cause.** A link state lists every validator that does not route as missing, heard or not, so the status dropped those entries. The quorum arithmetic then added release 3's power to every group, although nobody relays for it.

**Fix.** A link state also marks each such validator with which its origin has a session. The status reports the others as missing links, and the quorum counts either the validator or those that it does not hear. `governance`, `repair` and the dashboard share that arithmetic.

Removing those validators from `missing` was rejected: after a rollback, the link state of the previous process would then make release 3 look like a relay, also to the released builds. The markers are identifiers that those builds ignore.

**Cost.** Eight bytes in a link state for each connected validator of release 3, and a new link state when such a session starts or ends.

**Test.** `TestMissingLinkToAValidatorWithoutRoutingIsDescribed` and `TestRestartCountsMissingLinksOfValidatorsThatCannotRelay`.

**What remains.** A link between release 3 and another uncorrected build is reported by neither end. Counting every such link as missing would refuse each restart of a network that still needs release 3, and so prevent its upgrade. `TestRestartCountsAnUnreportedMissingLinkToRelease3` is expected to fail.

Three operators who ask at once have [their own entry](concurrent-restart-questions.md).
