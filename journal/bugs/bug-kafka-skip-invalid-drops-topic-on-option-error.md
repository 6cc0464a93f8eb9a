# With `--skip-invalid`, a mistake in a source's options drops the whole topic

- **Found by:** the clients tester, a model
- **Trigger:** plain use. `kafka add --skip-invalid` with a `--key`, `--event-time` or `--record-id` that is one letter off, or with `--type size=int64` after an import inferred float64 for that column.
- **Symptom:** all 100 valid records are skipped, with no error, and UNSEEN FIELDS does not show the misspelled name. The offsets have advanced, so the corrected source stores 0 of 100.
- **Cause:** The spelling check left out the key, event time and record id, and a `--type` conflict counted as a record's fault.
- **Fix:** Those names are checked too, and `SCHEMA_MISMATCH` stops the source.
- **Test:** `KafkaRecordDecoderTest.reportsMisspelledRequiredOrNestedNameAsOptionError` and `KafkaIT.stopsAtConflictingTypeDespiteSkipInvalid`.
- **Cost:** The checkpoint's `seen_fields` has more names.
