# An omitted column dropped the whole specification

- **Found by:** a tester, a model.
- **Symptom:** A delivery without the column of `--deleted`, or one of `--columns`, was read without any flag.
- **Cause:** The error for the missing column was discarded, and the reading without flags remained.
- **Fix:** The other flags apply. If the file also has a new column, which may be the missing one under another name, it is refused.
- **Test:** `SecondDeliveryIT`, and `SourceSpecIT.refusesAnAbsentColumnThatMayHaveANewName`.
- **Cost:** None.
