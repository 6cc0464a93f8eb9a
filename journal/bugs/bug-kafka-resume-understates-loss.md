# `kafka resume` reported 5 lost records of 895

- **Found by:** the history tester, a model.
- **Symptom:** Records that retention deleted while a source was stopped were skipped without a report.
- **Cause:** The stop stored its description once, and resumed at whichever record was the oldest later.
- **Fix:** The stop stores the end of the reported offsets. `kafka resume` asks the brokers, and reports and skips what has expired since. Anything lost beyond that stops the source again. `kafka list` still shows the loss at the time of the stop, and says that it can grow.
- **Test:** `KafkaContinuityIT.reportsTheOffsetsThatExpireWhileTheSourceIsStopped`.
- **Cost:** `kafka resume` waits for unreachable brokers until their timeout. A stop that 0.4.0 stored has no end offset, and resumes as before.
