# Known dates that are written as epoch numbers are visible early

Open.

- **Found by:** a tester, a model, with [the case of `known_at`](bug-known-at-midnight-is-visible-early.md).
- **Symptom:** pandas' `to_json` writes a release date as epoch milliseconds. The row is then known from midnight in UTC, before its release. A midnight in a file name does the same.
- **Cause:** Such a value is an instant, and the file does not say that it stood for a date.
- **Considered, not built:** Refusing a column of only such midnights. A delivery of one vintage has the same bytes as an hourly delivery at midnight, so a correct hourly job would fail once a day. Refusing only a column with several different midnights would cover histories, but would stop correct daily bars of markets that close at midnight.
- **Test:** `known-bugs/epoch-known-dates-are-visible-early/repro.py`.
