# With `delay 5m`, 19 of 20 keys are dropped from every window of a run, without a note

- **Found by:** a tester, a model.
- **Symptom:** Ten years of timely daily prices, of which 95% of the keys came an hour late in the last 20 days. The run covers those 20 days, with `delay 5m`. The result is: all 20 windows rank 10 of 200 keys, and there is no note.
- **Cause:** With a positive delay, `DelayChecker.sampleWindows` never sampled the range by itself, to spare the submission the reads. About 16 of the dataset's samples lay in the range, and `LateRecords` needs 30.
- **Fix:** It samples the range unless the delay histograms of its segments show that under 10% of its records can be late. That test reads no segment.
- **Test:** `DelayCheckerTest`.
