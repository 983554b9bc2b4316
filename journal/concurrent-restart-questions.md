# can-restart approved three operators at once

**Found by** a model that read the command.

**Symptom.** Three of seven equal operators asked real nodes at once, and all were told yes. Only two may stop.

**Cause.** The question changed no state, so each got the answer that it would get alone.

**Fix.** With `--wait`, the command commits a reservation, reads the 30 s of blocks before it, and counts the operators of earlier reservations as stopped. We had argued that a reservation needs a new protocol version. It needs only a transaction that every version orders and ignores: a readiness signal with counter 0 and no version. A withdrawal, as in [approvals](concurrent-set-changes.md), would not do, because nodes refuse it from a voting key once the validator has governance keys. The command searches before it reserves too, or waiting operators would exclude each other for ever. Turns by block height were rejected because they add a minute to each restart.

Five of seven operators on nodes of releases 3 and 4 then asked with `--wait` at once, and each stopped for 8 s after its yes. All had passed after 65 s, and the longest block gap was 1.2 s.

The first version reserved at every yes. A model that tested it found that two operators' monitoring then blocked a third operator's upgrade, that a `monitor` token or a missing key failed the command, and that a follower's home silently reserved nothing. Only `--wait` reserves now, and a failed reservation gives the answer of the status with a warning.

**Cost.** One block of waiting, and reading 30 s of blocks twice. In a network of seven, a third restart within 30 s waits although the first two may be back. A faulty operator that keeps reserving counts as stopped, which it could also be.

**What remains.** Earlier builds, an explicit `--reserve-percent`, and a command without `--wait`, a token that may submit or the home of one of the operator's validators reserve nothing. Neither does a reservation cover a stop more than about 20 s after the answer. The reserve for one other operator still applies then.

**Tests.** `TestThreeOperatorsAreNotToldToRestartAtOnce`, `TestOnlyTwoOfThreeConcurrentReservationsAreApproved` and `TestCanRestartAnswersWithoutAReservation`. The first once measured how long the commands took, which a slow machine satisfies by itself; it now compares the block times of the reservations. `TestThreeOperatorsWithoutKeysAreNotToldToRestartAtOnce` and `TestStopAfterAnExpiredReservationKeepsAQuorum` are expected to fail.
