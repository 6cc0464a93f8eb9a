# `at_key` of a key that a fed dataset lacks gives only nulls, without a note

- **Found by:** a tester, a model.
- **Symptom:** A batch run over a feed's sealed rows reads `at_key(close, "SPY")`, and the key is `SPY.P`. Imported rows get a note.
- **Cause:** `KeyChecker` skipped every live dataset, although a batch or replay run reads one snapshot.
- **Fix:** Only streams and on-seal runs skip live datasets.
- **Test:** `RunDefaultsIT.notesAKeyThatTheSnapshotOfALiveDatasetLacks`.
