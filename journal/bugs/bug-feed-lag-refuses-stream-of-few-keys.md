# A brief lag of a feed refused a stream of few keys

- **Found by:** the desk benchmark.
- **Symptom:** One of 250 streams was refused with "Most records of 'trades' become known after their own bar has ended", after the feed had lagged by a second.
- **Cause:** The check keeps those of a dataset's 2,048 sampled records that have the flow's keys. Rarely traded keys leave one or two, and a single late sample was then "most records". The unit test reproduces the message that way; the trial's own samples were not kept.
- **Fix:** For a live dataset, fewer than 30 samples count only if most samples of all keys are late too.
- **Test:** `DelayCheckerTest.acceptsAFewKeysWhoseOnlySampledRecordsMetALagOfTheFeed`.
- **Cost:** A stream of a few rare keys that really are late, in a feed that is on time, starts without a refusal. A feed that has lagged for most of its records still refuses a flow without `delay`.
