# A plug-in is called for a key that does not exist

Open.

- **Found by:** a tester, a model.
- **Symptom:** An operator that throws for 0 failed `op(coalesce(price, 0), 20)`, although every key had a positive price. Release 0.4.0 does the same. No value is wrong.
- **Cause:** The evaluator computes spare slots as keys without records. A key that appears later takes over their history.
- **Not fixed:** Skipping those calls would give such a key a wrong history. A fix must carry the failure as a value through every kernel and checkpoint, and was not attempted.
- **Workaround:** Return NaN instead of throwing.
- **Test:** `known-bugs/plugin-called-for-nonexistent-key/repro.py`.
