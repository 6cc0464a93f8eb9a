# A moved open lets a session know a closure early

- **Found by:** a tester of the fixes, a model.
- **Symptom:** One update moves the passed open of a running session, and closes a later day. That session's earlier bars know the closure, as in release 0.4.0.
- **Cause:** The saved values of a begun session were keyed by its old open.
- **Fix:** They are computed from [the revisions known at its open](bug-shifted-session-is-miscounted-in-outlooks.md).
- **Test:** `CalendarModelTest` and `CalendarChangeTest.movedSessionIsCountedOnceAndDoesNotKnowALaterClosure`.
- **Cost:** None.
