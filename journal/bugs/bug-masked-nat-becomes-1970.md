# A NaT in a masked array became a time

- **Found by:** a tester, a model.
- **Symptom:** In a dict of columns, an unmasked NaT of a masked `datetime64` array was stored as 1970-01-01 or 1677-09-21.
- **Cause:** Arrow takes the nulls of a masked array from its mask alone.
- **Fix:** The client fills the masked cells with NaT and passes a plain array.
- **Test:** `test_nat_in_a_masked_array_is_null`.
