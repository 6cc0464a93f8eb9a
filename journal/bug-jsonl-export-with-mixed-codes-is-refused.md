# `import` refuses a JSON Lines export whose string column mixes digits and letters

Open. No fix was completed.

- **Found by:** a tester, a model.
- **Severity:** low. The error names the remedy, `--type`.
- **Promise:** I21. cli.md excepts only "a string column that holds only numbers".
- **Trigger:** a string column has the codes `4`, `I`, `7`. Related: a CSV export in which every string has a comma (`1,2` and `3,4`) is refused too, which is the remainder of `csv-export-with-comma-strings-is-refused`; and JSON strings `$1`, `(2)` come back as 1.0 and -2.0 without a note.
- **Cause (inferred):** JSON strings that look like numbers count toward "at least half look like numbers", although another string of the sample is no number.
- **0.4.0:** has it too.

`known-bugs/jsonl-export-with-mixed-codes-is-refused/repro.py` shows it.
