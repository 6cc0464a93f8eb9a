# Hundreds of very wide datasets ended all coordinators

- **Found by:** a developer, a model, by reading.
- **Symptom:** `snapshot seal` over 200 datasets of 4,090 columns with long names ended all three coordinators.
- **Cause:** Each dataset's current and newest sealed schemas were on the heap, and a snapshot is one record with all its schemas.
- **Fix:** Schemas are read from the store through two caches, each of a sixteenth of the heap. A seal of over 64 MiB of schemas is refused, and says how many datasets fit.
- **Test:** `CoordinatorHeapIT.holdsManyWideDatasets` and `DatasetListTest.refusesASealOfTooManyColumns`.
- **Cost:** More than about 500,000 columns must be sealed in groups. A seal in the log of release 0.4.0 has no such limit, and can need a larger heap to replay.
