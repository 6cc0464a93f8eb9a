# A stored `--thousands-separator` scaled the prices of a file in another format

- **Found by:** a tester, a model.
- **Symptom:** 187.125 was stored as 187125 from JSON Lines, and from files with tabs or pipes.
- **Cause:** The [check of separators](bug-stored-decimal-comma-scales-comma-delimited-file.md) knew only changes to a comma or a semicolon.
- **Fix:** After any change of the format or delimiter, such a number is refused unless another one confirms the stored format. Refusing every such change would stop files with tabs that are read correctly. A Kafka source has no file to check, so it refuses the specification. A specification of release 0.6.0 has no recorded delimiter until its next file.
- **Test:** `SourceSpecIT.acceptsAFileThatContradictsAStoredFlagWithTheRemedy` and `acceptsAnotherFormatThatNeedsNoGuessOfItsSeparators`.
- **Cost:** Such a file is read once more, up to the first number that confirms the format.
