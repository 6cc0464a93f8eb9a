# A live reader published windows of the future

- **Found by:** a tester, a model.
- **Symptom:** A stream that read only a flow published two days of future windows, and its calendar then refused a closure in them.
- **Cause:** `InputTails` took a published input window as proof that its as-of time had passed. A batch run over a flow with long windows can publish such a window early.
- **Fix:** A stream that reads only flows always waits for the cluster's clock.
- **Test:** `LivePipelineIT.readerOfWindowsThatABatchRunPublishedEarlyDoesNotRunAheadOfTheClock`.
