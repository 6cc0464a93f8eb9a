# A revert made an on-seal run publish the rows that it reverted

- **Found by:** a tester, a model.
- **Symptom:** A stream had moved the frontier past a wrong import that nobody sealed. After the revert, the on-seal run published that import.
- **Cause:** That of [the retry after a revert](bug-on-seal-retry-publishes-reverted-rows.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
