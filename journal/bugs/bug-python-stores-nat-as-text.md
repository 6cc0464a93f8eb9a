# Python stored `NaT` as text in a dict column of dates

- **Found by:** a tester, a model, as a lead.
- **Symptom:** `[date, pd.NaT]` was sent as the strings `2024-01-02` and `NaT`. Beside a `datetime`, it raised a `ValueError`. A pandas frame gave null for both.
- **Cause:** Arrow reads `NaT` as null only in a pandas object.
- **Fix:** `convert_to_table` replaces it with `None` in the other columns of a dict.
- **Test:** `test_nat_in_a_dict_column_is_null`.
