# A TypeScript client stayed unusable for a minute after a halt

**Found by** a model that tested the clients.

**Symptom.** At three payments a second and after a halt of 150 s, one of about 60 new transfers had a receipt a minute later. The client used 205 CPU seconds in 225 s.

**Cause.** Each of several hundred waiting calls tried every endpoint every 250 to 500 ms, and each expired call read its own validity window.

**Fix.** The delay between rounds grows with the number of waiting calls, so that they share about 20 rounds a second. One scan of blocks runs at a time, and calls with similar expiries share it. Only both together were measured: all 60 transfers got a receipt within 5 s, with 40 CPU seconds.

**Cost.** With 200 or more waiting calls, each notices the recovery up to 20 s late. A new call starts at once.

**Tests.** "the calls that wait for a halted network share a rate of retries", "concurrent proofs of an expiry share their reads".
