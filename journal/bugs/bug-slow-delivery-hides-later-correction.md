# A slow delivery under a stream hid a later correction

- **Found by:** a tester, a model. Its script was lost, so the case was rebuilt from its name.
- **Symptom:** A feed's correction was known 8 seconds before the acknowledged row that it corrects. An imported correction was in order, since [the earlier fix](bug-deferred-correction-hidden-by-earlier-delivery.md).
- **Cause:** An import defers its rows by a margin that doubled at every restart, and was acknowledged while they were still in the future. A feed's rows are known when they arrive.
- **Fix:** The import is acknowledged only once its rows are known. The margin doubles only when the frontier has passed the rows, and not after other conflicts.
- **Test:** `RepeatedRowsIT.correctionFollowsTheRowOfASlowDelivery`.
- **Cost:** Under a stream, an import takes at least its margin: one second, or up to twice the time of a slow attempt.
