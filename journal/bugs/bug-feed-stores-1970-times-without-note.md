# A feed stored seconds under `--time-unit ms` in 1970

- **Found by:** a tester, a model.
- **Symptom:** The rows were acknowledged without a note, and no current window saw them.
- **Cause:** A batch's times were compared only with each other, and only imports collected the note.
- **Fix:** The gateway refuses a time in 1970 if the dataset's times start after 1990, as a Kafka source does. A time that can be a date from 3 January on is accepted. A feed also has the import's note.
- **Test:** `SourceSpecIT.refusesAFedTimeIn1970UnlessItIsADate` and `FeedDecoderTest.reportsTheNotesOfAnImport`.
- **Cost:** Such rows must be imported if they are right.
