# `to_pandas()` rounds the identifiers of an int64 column that has a null

- **Found by:** the clients tester, a model
- **Trigger:** plain use. A dataset has 19-digit order ids, which the import keeps as int64, and one row has none. `read_dataset(...).to_pandas()`.
- **Symptom:** the ids 1234567890123456789 and 1234567890123456790 both become 1234567890123456768, without a warning.
- **Cause:** Arrow's default conversion makes an integer column with nulls float64.
- **Fix:** Such a column becomes `Int64`.
- **Test:** `python/tests/test_frames.py`: `test_to_pandas_keeps_integers_beside_nulls`.
- **Cost:** Nulls in those columns are `pd.NA` instead of NaN.
