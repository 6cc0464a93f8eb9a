# One sweep got its owner's next run refused

- **Found by:** a tester (a model), trying the documented limits.
- **Symptom:** After one sweep over a short and a long lookback, its owner's run of two windows got status 429.
- **Cause:** The queue time left out the owner's largest burst. A burst has only runs of similar size that arrive within 5 s, so such a sweep was several bursts, and all but one counted.
- **Fix:** Each run of a sweep names that sweep in `RunSpec.group`, a field that every release decodes and that has had no effect since 0.4.0. `QueueForecast` sums a sweep's runs whatever their bursts. Ranks and classes still go by bursts.
- **Test:** `AdmissionIT.sweepWhoseRunsDifferInSizeAddsNoQueueTime`.
- **Cost:** A hash and a count in each logged run of a sweep. A sweep that a gateway of 0.6.0 has submitted still counts by its bursts.
