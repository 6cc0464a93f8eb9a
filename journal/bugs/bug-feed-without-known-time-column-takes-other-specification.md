# A feed without a column of known times took another source's specification

- **Found by:** a tester, a model.
- **Symptom:** 10:00 in New York was stored as 10:00 UTC. With the right `--spec`, the rows were refused.
- **Cause:** A feed required the column of `--known-time`, although it ignores it. Without a name, it then chose the only other specification that fitted. That choice was never released.
- **Fix:** The column is optional in a feed, and a feed without `--spec` uses no specification.
- **Test:** `SourceSpecIT.feedsByASpecificationWithoutItsColumnOfKnownTimes`, and `readsAProducersBatchesOnlyByTheNamedSpecification`.
- **Cost:** With a misspelled `--known-time`, a feed stores that column as a value.
