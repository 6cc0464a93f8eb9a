# Python stores the times of an object column or a dict as other instants

- **Found by:** the clients tester, a model
- **Trigger:** `import_frame` or `append_frame` with times that are Python objects, as after `pd.concat` of times with and without a zone.
- **Symptom:** A known time was 9 hours early, a time without a zone was read as UTC, and nanoseconds were lost, all without an error.
- **Cause:** Arrow infers one type from the first value and coerces the others to it.
- **Fix:** `convert_object_times` keeps nanoseconds, sends times that share no Arrow type as ISO-8601 text, and refuses numbers among times. A dict of dicts, whose keys Arrow took for the values, is refused too.
- **Test:** `test_frames.py`: `test_object_times_are_unchanged`, `test_number_among_times_is_refused` and `test_dict_of_dicts_is_refused`; `test_import_times.py`: `test_object_times_keep_their_zones_and_nanoseconds`.
- **Cost:** Columns of time objects take several more passes in Python. Typed columns do not.
