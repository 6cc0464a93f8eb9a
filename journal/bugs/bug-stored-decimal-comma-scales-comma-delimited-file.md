# A stored `--decimal-comma` scaled a comma-delimited file

- **Found by:** a tester, a model.
- **Symptom:** 143.295 was stored as 143295.
- **Cause:** The delimiter was detected for each file, and never compared with the stored separators.
- **Fix:** A specification records its delimiter. A change to a comma under `--decimal-comma`, or to a semicolon under `--thousands-separator ,`, is refused.
- **Test:** `SecondDeliveryIT`, and `SourceSpecIT.acceptsAFileThatContradictsAStoredFlagWithTheRemedy`.
- **Cost:** None.
