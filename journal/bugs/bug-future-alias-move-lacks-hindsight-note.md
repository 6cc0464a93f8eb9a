# A reader of an alias took a future move without a note

- **Found by:** the live tester, a model, by reading.
- **Symptom:** A run read the new version for windows for which the alias names the old one, and had no note.
- **Cause:** The note compared the windows only with the time at which the move was made. An on-seal run that starts after the frontier was not checked at all.
- **Fix:** It also covers the windows before the move starts, in every on-seal run too.
- **Test:** `AliasAndSealIT.readerNotesTheWindowsBeforeAFutureMove`.
- **Cost:** None.
