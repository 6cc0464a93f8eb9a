# A date that pandas held as a midnight was visible early through `known_at`

- **Found by:** a tester, a model.
- **Symptom:** With a group's `pd.Timestamp` as `known_at`, a vintage was visible from the start of its day.
- **Cause:** Only columns were checked for midnights without a zone.
- **Fix:** The Python client refuses such a `known_at` unless `known_time_of_day` is given. The tester's [other cases](bug-epoch-known-dates-are-visible-early.md) are open.
- **Test:** `test_known_at_refuses_a_midnight_without_a_zone`.
