# A JSON Lines export with a NUL character could not be imported

- **Found by:** a tester, a model.
- **Symptom:** The import called the file damaged.
- **Cause:** The check for a wrong encoding also ran on unescaped JSON strings.
- **Fix:** An escaped NUL is accepted. CSV still refuses NULs, because there they equal a zeroed block or UTF-16.
- **Test:** `TextImportTest.acceptsAnEscapedNulInJsonLines`.
