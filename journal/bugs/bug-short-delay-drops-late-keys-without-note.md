# With `delay 5m`, 19 of 20 keys are dropped from every window of a run, without a note

Open. No fix has been tried yet, and release 0.6.0 does the same.

- **Found by:** a tester, a model.
- **Symptom:** Ten years of timely daily prices, of which 95% of the keys came an hour late in the last 20 days. The run covers those 20 days, with `delay 5m`. The result is: all 20 windows rank 10 of 200 keys, and there is no note.
- **Cause:** By reading, `DelayChecker.sampleWindows` calls the whole dataset's sample sufficient whenever the delay is positive, so about 16 samples lie in the range, and `LateRecords` needs 30. A daily job over a long history never gets the note.
- **Test:** `known-bugs/short-delay-drops-late-keys-without-note`.
