# A correction was read by another source's specification

- **Found by:** a tester, a model, in the unreleased change to [one specification for each file](../one-specification-for-each-file.md).
- **Symptom:** A correction for New York was stored in the zone of Tokyo.
- **Cause:** The specification with the same kind of known time took precedence, whatever its other flags were.
- **Fix:** It does so only if all that fit agree on the keys and event times.
- **Test:** `SourceSpecIT.asksForWhichSourceAFileIsACorrection`.
- **Cost:** Two such sources with equal columns need `--spec`.
