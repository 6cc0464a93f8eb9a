# A model that was known before 1970 gave null scores until then

**Found by:** a tester, a model.

**How it showed:** A run over 1969 succeeded without scores, although the model's known time was in 1960.

**Cause:** A model's versions are revisions of one record with the event time 1970-01-01, which earlier bars cannot read.

**Fix:** Such a run is refused, and the message names the `--from` that works. Another event time would change stored models and the ids of all flows that read them. [Lookbacks](bug-lookback-finds-null-scores-before-1970.md) are refused too.

**Test:** `ModelRangeIT`.
