# A missing footer dropped the last row of data

- **Found by:** a tester, a model.
- **Symptom:** `20240103-09:30:01` after `20240103-09:30:00.125` was skipped as the footer.
- **Cause:** The row's time was compared with the shape of the first row's.
- **Fix:** It is also tried with the import's own converter. The comparison of shapes stays for truncated rows.
- **Test:** `SkippedRowTest`.
- **Cost:** None.
