# A feed's null in a column without a type counted as omitted

- **Found by:** a tester of revisions, a model.
- **Symptom:** A later backfill was refused, or with `--missing-columns keep` replaced the null.
- **Cause:** A regression: such a column is not in the batch, nor was it in `__source_columns__`.
- **Fix:** That list names it, and the reader of native batches passes it on.
- **Test:** `FeedDecoderTest.recordsThatARowStatedTheNullOfAnUntypedColumn`.
- **Cost:** Batches with such a column have one more column.
