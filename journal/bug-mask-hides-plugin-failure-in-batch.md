# A filtered plug-in flow succeeds in batch, but its replay and verification fail

Open.

- **Found by:** a tester, a model.
- **Symptom:** An operator threw for a key that the filter drops. The batch run succeeded, and its replay failed with `OPERATOR_FAILED`. Release 0.4.0 does the same. No value is wrong.
- **Cause:** Only a plain batch run omits the keys outside a mask.
- **Not fixed:** Without masks, batch runs that succeed on 0.4.0 would fail. The other modes need the same change as [a call for a key that does not exist](bug-plugin-called-for-nonexistent-key.md).
- **Workaround:** Return NaN instead of throwing, or guard the argument: `op(if(x > 0, x, null), 20)`.
- **Test:** `known-bugs/mask-hides-plugin-failure-in-batch/repro.py`.
