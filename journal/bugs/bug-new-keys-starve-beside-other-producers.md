# A batch of many new keys starved beside a producer that added keys

- **Found by:** a tester, a model.
- **Symptom:** `feed send` of 100,000 keys like `X:C:150.0` timed out without a row.
- **Cause:** A regression: after each conflict, the spelling check normalized every incoming key again, which took longer than the interval between the other keys.
- **Fix:** After a conflict it compares only the keys that were stored since.
- **Test:** `KeySpellingIT.commitsManyNewKeysBesideAProducerThatAddsKeys`.
- **Cost:** Commits with new keys in such a dataset still take turns.
