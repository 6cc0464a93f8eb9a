# A filtered plug-in flow succeeds in batch, but its replay and verification fail

Open.

- **Found by:** a tester, a model.
- **Symptom:** An operator threw for a key that the filter drops. The batch run succeeded, and its replay failed with `OPERATOR_FAILED`. Release 0.4.0 does the same. No value is wrong.
- **Cause:** Only a plain batch run omits the keys outside a mask.
- **Not fixed:** Without masks, batch runs that succeed on 0.4.0 would fail. [Deferring the failure](bug-plugin-called-for-nonexistent-key.md) is safe only for keys without values. A filtered key has values, which a cross-section or a shared column can read, so a null in place of its failure could change a result. A fix must carry the failure as a value through every kernel, column and checkpoint, and was not built.
- **Workaround:** Return NaN instead of throwing, or guard the argument: `op(if(x > 0, x, null), 20)`.
- **Test:** `known-bugs/mask-hides-plugin-failure-in-batch/repro.py`.
