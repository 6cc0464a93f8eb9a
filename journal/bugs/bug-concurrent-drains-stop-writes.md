# Concurrent drains passed the check together

- **Found by:** a tester, a model.
- **Symptom:** Three of four stores were drained, and feeds failed.
- **Cause:** The gateway checked the remaining failure domains, and then set the flag in a separate command.
- **Fix:** The catalog's leader checks and sets under one lock.
- **Test:** `NodeIdentityIT.onlyOneOfConcurrentDrainsTakesTheSpareStore`.
- **Cost:** None.
