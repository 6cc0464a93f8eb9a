# `cs_sum` and `cs_mean` miss a revision that is over 512 bars old

- **Found by:** the tester, a model, whose oracle differed from a published value. `results verify` failed too.
- **Symptom:** Under a lookback of over 512 bars, the old sum stayed in batch, replay and live runs. Only language version 5 was affected, which was not yet released.
- **Cause:** `GroupSums` keeps 512 bars in a ring, and read only the changes up to that age. The age counts from the new step, so after a window of several bars the ring also held older ones. The fuzz tests had no revision over 70 bars old.
- **Fix:** It reads the changes up to the retention of the node, and the ring decides which bars it has. A first fix without any limit read rows that the groups no longer had, which the tester found. The other callers with an age limit use their whole retention and reach, beyond which no bar is read again.
- **Test:** `EvaluatorFuzzTest.revisionsOfAnyAgeEqualThoseFromScratch`.
