# A subscriber skipped its first window after an early close

- **Found by:** the live tester, a model.
- **Symptom:** A subscriber that resumed before its first window lost that window if its session had been shortened.
- **Cause:** The resume time was 1 ns before the window's end, which the early close moved before it.
- **Fix:** The resume time is the previous window's end.
- **Test:** `CalendarChangeIT.resumeTimePrecedesAFirstWindowThatClosesEarly`.
- **Cost:** None.
