# With `delay 5m`, 19 of 20 keys are dropped from every window of a run, without a note

- **Found by:** a tester, a model.
- **Symptom:** Ten years of timely daily prices, of which 95% of the keys came an hour late in the last 20 days. The run covers those 20 days, with `delay 5m`. The result is: all 20 windows rank 10 of 200 keys, and there is no note.
- **Cause:** With a positive delay, `DelayChecker.sampleWindows` never sampled the range by itself, to spare the submission the reads. About 16 of the dataset's samples lay in the range, and `LateRecords` needs 30.
- **Fix:** It samples the range unless the delay histograms of its segments show that under 10% of its records can be late. That test reads no segment.
- **Second fix:** A note was not enough, since the product knows that such a result lacks most keys. The run is now refused if most records of its range miss the delay by less than a bar, and an output needs their aggregate at the current bar.
- **Test:** `DelayCheckerTest`, above all `refusesADelayThatMostRecordsOfTheRangeMiss`.
- **Cost:** Such a flow must raise its delay, list its keys, or use `latest` or `ffill`. The refusal reads the sample that the note read.
- **Still a note:** A minority of late records, since every delay trades some records for an earlier result, and only the user knows that price. A live dataset, since a batch run must be able to repeat any stream's windows.
