# A filtered plug-in flow succeeded in batch, but its replay and verification failed

- **Found by:** a tester, a model.
- **Symptom:** An operator threw for a key that the filter drops. The batch run succeeded, and its replay failed with `OPERATOR_FAILED`. No value was wrong.
- **Cause:** An exception failed whichever evaluator made the call, and only a plain batch run omits the keys outside a mask. Likewise, a shared column's block that reached beyond the run failed it for a later model version with other features.
- **Fix:** [Failures are values](../failure-checks.md), and a window fails only if a row or a state can depend on one. It applies to stored definitions too.
- **Test:** `OperatorFailureTest`, `ExamplesIT.operatorExceptionForAFilteredKeyFailsNoMode`.
- **Not fixed:** A call that exceeds its CPU, heap or stack limit still fails the run at once.
