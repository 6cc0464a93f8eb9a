# A reader's stream moved another user's frontier

- **Found by:** the access tester, a model.
- **Symptom:** The owner's later imports got other known times.
- **Cause:** A hold needed only read access.
- **Fix:** `HoldDatasets` requires a writer for a generation's first hold, and each hold has an audit entry.
- **Test:** `IndirectAccessIT.readerHoldsOnlyAGenerationThatAWriterHasHeld`.
- **Cost:** A reader's stream is refused until a writer has opened or held the generation.
