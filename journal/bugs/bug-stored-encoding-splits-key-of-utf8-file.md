# A stored `--encoding` garbled a UTF-8 file

- **Found by:** a tester, a model.
- **Symptom:** A key with an accent continued under another spelling.
- **Cause:** Nearly all bytes are valid in windows-1252.
- **Fix:** Under another stored encoding, a file that a strict UTF-8 decoder accepts with a multibyte character is refused.
- **Test:** `SecondDeliveryIT`, and `SourceSpecIT.acceptsAFileThatContradictsAStoredFlagWithTheRemedy`.
- **Cost:** Such a file is decoded once more, up to its first byte that is not UTF-8.
