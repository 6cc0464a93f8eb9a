# After a revert, `results verify` failed for an evicted run

- **Found by:** a tester (a model).
- **Symptom:** It failed with `BEYOND_FRONTIER`, although the windows were published and readable.
- **Cause:** A commit from reverted inputs passed only if its windows were stored, which evicted windows are not.
- **Fix:** It passes if they are published. Evicted windows are committed only after their hashes have been compared.
- **Test:** `RetentionIT.readerRestoresEvictedWindowsWhoseInputARevertHasDropped`.
- **Cost:** It applies from feature level 4 on.
