# A user who never paused kept the lowest priority

**Found by:** the fault campaign of release 0.4.0.

**How it showed:** All runs of a user who submitted at least every 0.5 s were long. In the scheduler's test, a run of 5 ms got no short slot, although all were free.

**Cause:** Each run joined the previous one's burst, whose work only grows.

**Fix:** A burst takes new runs for at most 5 s.

**Test:** `FairnessTest.shortRunsRegainTheirPriorityAlthoughTheirOwnerNeverPauses`.

**Cost:** A sweep that takes longer to submit becomes several bursts. Each starts with up to 3 s of short work, as after a pause.
