# A feed dropped the rows of a `--skip-prefix` without a note

- **Found by:** a tester, a model.
- **Symptom:** `--skip-prefix TOTAL` silently dropped a row of TOTALENERGIES.
- **Cause:** `FeedDecoder` did not report that count. It also discarded the note on points that can separate thousands.
- **Fix:** It reports both for each file, batch or block of a stream.
- **Test:** `FeedDecoderTest.reportsTheNotesOfAnImport`.
