# A clock that was over a day off stopped payments if a link was relayed

**Found by** a model that tested consensus, on separate processes.

**Symptom.** With three of four validators online, one was two days behind and reached another only through a relay. Only empty blocks committed.

**Cause.** A tunnel computed its clock offset with `ComputeBlockAge`, which saturates at one day. The relayed peer's clock then did not count toward the power that supports a block's time.

**Fix.** A tunnel subtracts the two times as a direct session does, which saturates at 292 years.

**Cost.** None.

**Test.** `TestPaymentSettlesWithARelayedClockThatIsDaysOff`.
