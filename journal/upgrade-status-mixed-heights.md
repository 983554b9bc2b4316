# The upgrade status mixed two heights

**Found by** a model that recorded upgrades and compared them with its own model of the schedule. It saw this once.

**Symptom.** `GetUpgradeStatus` named height 15 with the schedule of height 16.

**Cause.** The height came from the cached status, and the schedule from the latest state.

**Fix.** The call reads both from one head.

**Cost.** None. `GetStatus` still takes powers and suspensions from the latest state, and does not attribute them to its height.

**Test.** `TestUpgradeStatusNamesTheHeightOfItsSchedule` fails without the fix.
