# After a stream has read an imported dataset, a correction is stored as older than the row that it corrects

- **Found by:** the live tester, a model.
- **Symptom:** A deferred correction was stored as older than the deferred row that it corrects.
- **Cause:** Each import ranked its rows from the same frontier.
- **Fix:** `Deferral.deferVersions` moves a record's new versions past those stored up to a second after the deferral time. Still open, by reading: a slow import's doubled margin can exceed that second.
- **Test:** `RepeatRulesTest.defersACorrectionPastTheDeferredRowButNotPastAFutureVersion`.
- **Cost:** None measured.
