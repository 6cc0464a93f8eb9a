# After a seal, the repeat of a deferred row was refused

- **Found by:** a tester, a model. Its script was lost, so the case was rebuilt from its name.
- **Symptom:** By its name and an earlier lead: after the streams had stopped and the dataset was sealed, a cumulative file was refused as behind the frontier.
- **Cause:** A deferred row had lost the known time of its file, so its repeat matched nothing.
- **Fix:** None was left to make. Segments [now keep that time](bug-late-old-vintage-overrides-correction.md), and the rebuilt case passes. Rows that 0.4.0 deferred lack it, and must be left out of such a file.
- **Test:** `RepeatedRowsIT.skipsADeferredRowOfACumulativeFileAfterASeal`, which was not run against the earlier code.
- **Cost:** None.
