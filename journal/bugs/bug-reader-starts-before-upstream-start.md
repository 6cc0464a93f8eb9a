# A reader's default range ignored its input flow's `start`

- **Found by:** the engine tester, a model, by reading.
- **Symptom:** It began at the dataset's first record, with windows in which the input flow has none.
- **Cause:** `StoredFlows.describeResults` took the first window from the datasets alone.
- **Fix:** It is at least the window of the start, or the last sealed one if the start lies beyond.
- **Test:** `RunDefaultsIT.readerBeginsAtTheStartOfAFlowWithStates`.
- **Cost:** The default range of such a reader is shorter.
