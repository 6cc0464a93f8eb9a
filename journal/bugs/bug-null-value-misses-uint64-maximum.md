# `--null-value` did not apply to a uint64 above the int64 range

- **Found by:** a tester, a model.
- **Symptom:** A Parquet file that marks a missing time with 18446744073709551615 was refused, whatever its flags.
- **Cause:** The readers of Parquet and Arrow checked the range before any marker was applied.
- **Fix:** They make such a value null if it is a null value of its column, and otherwise name that flag.
- **Test:** `test_applies_a_null_marker_above_the_int64_range`.
