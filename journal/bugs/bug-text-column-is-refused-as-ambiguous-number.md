# A code in a string column was refused as an ambiguous number

- **Found by:** a tester, a model.
- **Symptom:** JSON Lines with the condition codes `"12,137"` were refused under a stored `--thousands-separator ,`.
- **Cause:** The [check of grouped numbers](bug-stored-thousands-separator-scales-json-and-tab-files.md) read all value columns, whatever their type.
- **Fix:** It skips the columns to which the dataset or `--type` gives a type that is not numeric, in imports and feeds. A new column is still checked, because another file of the import can make it numeric. Its error names `--type COLUMN=string`.
- **Test:** `SourceSpecIT.acceptsAGroupedNumberInAStringColumnOfAnotherFormat`.
