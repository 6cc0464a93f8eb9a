# A null marker makes a JSON text column numeric

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** A column with only `--null-value` markers in its first file became float64, and a later file's text was refused. Release 0.4.0 accepted both.
- **Cause:** [A marker no longer decides a type](bug-kafka-null-marker-makes-string-column.md), and an import gives a column without values the type float64.
- **Not undone:** The earlier bug stored prices as strings without an error, which is worse. A fix would postpone the column until its first value, as feeds do, and was not attempted.
- **Test:** `known-bugs/null-marker-makes-text-column-numeric/repro.py`.
