# A forced recovery from a disk of 0.4.0 ended every store

- **Found by:** a tester, a model.
- **Symptom:** The stores exited with code 70 at each start.
- **Cause:** The recovery lost the entry that had assigned the history id, so its own entry assigned another.
- **Fix:** `GroupBinding` accepts a later id that a recovery's entry has assigned. Another founding gets its id from an ordinary command.
- **Test:** `GroupBindingTest.acceptsIdOfForcedRecoveryThatLostTheFirstId`.
- **Cost:** None.
