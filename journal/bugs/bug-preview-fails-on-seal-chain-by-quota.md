# A preview counted toward `max_stored_bytes`, and failed an on-seal chain

- **Found by:** the history tester, a model.
- **Symptom:** While a user read a large preview, her runs were refused and her on-seal chain failed, with 0.1% of her quota in use. Release 0.4.0 did not do this.
- **Cause:** [The estimate of unfinished runs](bug-concurrent-runs-exceed-stored-byte-quota.md) included the runs that compute a preview. The exemption of on-seal runs reached only the first level of a chain.
- **Fix:** Previews are left out, and the exemption follows from the run that the user submitted.
- **Test:** `PendingOutputIT`.
- **Cost:** One more read of the gate for each upstream run of a bounded reader.
