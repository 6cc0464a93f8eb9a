# Revisions hid a missing `delay`

- **Found by:** the engine tester, a model.
- **Symptom:** The run published only empty windows.
- **Cause:** A revision in another segment than its record was sampled as a very late record.
- **Fix:** The sample omits a row that is over a bar late if its event time was delivered sooner. This needs the input's first known times, which tick data does not have.
- **Test:** `RunDefaultsIT.refusesDefaultDelayIfDeliveriesAlsoReviseEarlierDays`.
- **Cost:** None.
