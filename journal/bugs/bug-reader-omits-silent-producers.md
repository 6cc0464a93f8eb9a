# A stream's provenance omitted the silent producers behind its input flows

- **Found by:** the live tester, a model.
- **Symptom:** `results explain` named none, although the upstream window named one.
- **Cause:** `InputTails` asked only the datasets that the stream reads directly.
- **Fix:** It adds those of the newest window that it reads of each input flow. Rolled-up windows, which a stream reads only when it catches up, add none.
- **Test:** `LivePipelineIT.readerNamesTheSilentProducersOfItsInputFlow`.
- **Cost:** None.
