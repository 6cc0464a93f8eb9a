# A default range ended with its calendar, silently

- **Found by:** the engine tester, a model, by reading.
- **Symptom:** The run succeeded without the later sealed records.
- **Cause:** Only records before the calendar were reported.
- **Fix:** Later windows do not exist until the calendar is extended, so the run keeps its range and says where the calendar ends.
- **Test:** `RunDefaultsIT.notesADefaultRangeThatEndsWithItsCalendar`.
- **Cost:** None.
