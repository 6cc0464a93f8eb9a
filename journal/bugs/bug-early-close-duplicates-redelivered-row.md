# After a late early close, a cumulative delivery stored that day twice

- **Found by:** a tester, a model.
- **Symptom:** Four days of volume 100 summed to 500.
- **Cause:** `--session-close` gave the repeated date the new close, and so made it another record.
- **Fix:** A calendar remembers its former closes. An import uses one if the dataset has the key at that time and not at the current close.
- **Test:** `test_redelivered_date_keeps_its_stored_close`.
- **Cost:** Such rows stay after the session's new close until the dataset is reverted and imported again.
