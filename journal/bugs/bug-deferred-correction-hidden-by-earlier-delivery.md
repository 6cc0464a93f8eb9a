# After a stream has read an imported dataset, a correction is stored as older than the row that it corrects

- **Found by:** the live tester, a model.
- **Symptom:** A deferred correction was stored as older than the deferred row that it corrects.
- **Cause:** Each import ranked its rows from its own frontier and margin.
- **Fix:** `RevisionChain` moves a new version past every stored one whose file has an earlier known time, also in a backfill. A first fix looked only one second ahead, which a slow import's margin exceeds.
- **Test:** `RepeatRulesTest.defersACorrectionPastARowThatASlowImportDeferredFurther` and `defersABackfilledCorrectionPastADeferredRow`.
- **Cost:** A segment with deferred rows has one more column.
