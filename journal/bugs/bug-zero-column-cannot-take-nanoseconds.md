# A column of zeros could not later hold nanosecond times

- **Found by:** a tester, a model.
- **Symptom:** The second file failed with `SCHEMA_MISMATCH`.
- **Cause:** The zeros made the column `float64` for good.
- **Fix:** An import [rewrites such a column](../source-specs.md#columns-of-zeros) with its new type. Release 0.6.0 cannot apply that command, so it is refused until `cluster upgrade`.
- **Test:** `ZeroColumnIT`.
- **Cost:** A new generation of the dataset.
