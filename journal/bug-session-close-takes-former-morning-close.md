# `--session-close` takes a former morning close

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** An update moves a morning close, at which the key has a row. The daily price gets that time instead of the day's last close. Undoing a closure does the same. Release 0.4.0 is right.
- **Cause:** By reading, every removed close counts as [a former close](bug-session-close-takes-other-keys-former-close.md), even if it was not its date's last.
- **Attempt:** None for this case.
- **Test:** `known-bugs/session-close-takes-former-morning-close/repro.py`.
