# Windows that a stream caught up on named the wrong silent producers

- **Found by:** a tester, a model.
- **Symptom:** `results explain` named a producer that had committed a batch 0.1 s before the window's end, and omitted one that had been silent for 9 s.
- **Cause:** Past steps got the producers that were silent when they were computed. Other paths stored an empty list, which reads as none.
- **Fix:** `InputObservation` applies a manifest's list only to as-of times up to a second before its frontier. Other windows store the entry `(unknown)`, which `results explain` reports as `is_silence_unknown`. A history of silences in the catalog would give the exact list, but is replicated state that grows without a bound.
- **Test:** `LivePipelineIT.pastWindowsDoNotNameTheProducersThatAreSilentNow`.
- **Cost:** A stream that lags by over a second names no silent producer. Published windows keep their lists.
