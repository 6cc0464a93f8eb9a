# `--session-close` takes a former morning close

- **Found by:** a tester of the fixes, a model.
- **Symptom:** An update moves a morning close, at which the key has a row. The daily price gets that time instead of the day's last close. Undoing a closure does the same. Release 0.4.0 is right.
- **Cause:** Every removed close counted as [a former close](bug-session-close-takes-other-keys-former-close.md), even if it was not its date's last.
- **Fix:** The calendar records each former close with the close that followed it, and the import accepts it only if the two have different local dates. Of several, it takes the latest.
- **Test:** `SessionClosesTest`, which compares random changes with the last closes of every version.
- **Cost:** None.
