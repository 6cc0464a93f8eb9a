# NaN in pandas metadata refused a valid file

- **Found by:** the tester of the import fixes, a model.
- **Symptom:** "not a complete, valid PARQUET file".
- **Cause:** `FrameMetadata` parsed Python's JSON strictly.
- **Fix:** It accepts non-finite numbers.
- **Test:** `ParquetReaderTest.readsPandasMetadataWithNonFiniteNumbers`.
- **Cost:** None.
