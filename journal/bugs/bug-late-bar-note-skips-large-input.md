# A late bar had no note in an input with many event times

- **Found by:** the journal or the manual; reproduced by the known tester, a model.
- **Symptom:** One of 33,000 minute bars came too late, and its window was empty without a note.
- **Cause:** The note used a summary by event time, which is dropped above 32,768 times or 1 GiB. A live dataset's summary could also lack half of its rows.
- **Fix:** For such inputs the gateway reads the segments in the run's range, and caches the least known time of each window's last bar. A range with over 1 GiB or 4,096 segments of one input is still not checked: a gateway cannot read billions of rows within a submission, and the workers have no way to report a note.
- **Test:** `RunDefaultsIT.notesALateBarAmongManyEventTimes`.
- **Cost:** The first submission with a new bar or window length over such an input reads up to 1 GiB on the gateway.
