# `--session-close` took a morning's close

- **Found by:** a tester of the fixes, a model.
- **Symptom:** After an afternoon's open had moved, a key with a row at the morning's close got that time for its daily price.
- **Cause:** A regression of [keeping a date's stored close](bug-session-close-takes-other-keys-former-close.md). Any close whose next open changed counted as a former last close.
- **Fix:** It counts only if it [was its date's last](bug-session-close-takes-former-morning-close.md).
- **Test:** `SessionClosesTest`.
- **Cost:** None.
