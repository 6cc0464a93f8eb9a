# A key with 152.5 let float keys in without `--type`

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** `A:155.0` was stored beside `A:150` and `A:152.5`.
- **Cause:** A fraction, which both spellings share, counted as the spelling of floats.
- **Fix:** It counts only if no key has an integer.
- **Test:** `KeyIndexTest.fractionDoesNotOutweighAnInteger`.
- **Cost:** None.
