# Thousands of expired producers kept the catalog saturated

- **Found by:** a tester, a model.
- **Symptom:** After a pause of 12 s expired the leases of one dataset's 6,000 producers, 35 resumed in 90 s, and another dataset's feed appended nothing.
- **Cause:** Each new lease decoded all of the dataset's open producers to remove the abandoned ones, so the first leases expired again before the last resume. Each manifest scanned them too, for the silent ones.
- **Fix:** `OpenProducerTable` indexes a dataset's open producers by their last activity, on the heap. It deletes the same records at the same entries, so a replay has the same outcome. Only a close or revert of the dataset still scans its producers.
- **Test:** `CatalogScalingTest.newLeaseAndManifestReadNoOtherProducers`, which failed before. In one rerun of the tester's script, every renewal succeeded from 10 s after the pause on.
- **Cost:** Two heap entries for each open producer. No format changes.
