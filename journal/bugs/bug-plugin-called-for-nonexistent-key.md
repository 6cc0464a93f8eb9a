# A plug-in's failure for a key that does not exist failed the run

- **Found by:** a tester, a model.
- **Symptom:** An operator that throws for 0 failed `op(coalesce(price, 0), 20)`, although every key had a positive price. Release 0.4.0 does the same. No value is wrong.
- **Cause:** The evaluator computes spare slots as keys without records. A key that appears later takes over their history.
- **Fix:** After a failure, `WindowState` repeats the call for the slots that have had a value. If that succeeds, `UsedSlots` keeps the failure, and throws it before the first window in which another slot gets a value. No key is published with an incomplete history, and no value changes.
- **Since 0.6.0:** An exception is [a value](../failure-checks.md), so this applies only to the limits of a call.
- **Test:** `ExamplesIT.operatorFailureForAKeyWithoutRecordsFailsOnlyARunThatHasTheKey`.
- **Cost:** Each evaluator of such a flow restarts the operator's process once.
