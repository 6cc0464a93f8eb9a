# A moved open lets a session know a closure early

Open.

- **Found by:** a tester of the fixes, a model.
- **Symptom:** One update moves the passed open of a running session, and closes a later day. That session's earlier bars know the closure, as in release 0.4.0.
- **Cause:** By reading, the kept outlook is keyed by the old open.
- **Attempt:** None for this case.
- **Test:** `known-bugs/moved-open-leaks-closure/repro.py`.
