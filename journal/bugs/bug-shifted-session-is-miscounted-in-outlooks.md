# A session that moves across the present is miscounted

- **Found by:** a tester of the fixes, a model.
- **Symptom:** An update moves the open of a closed session, and its close into the future. Earlier sessions' `sessions_left_in_month()` is then one too low, or one too high for a move into the past. Release 0.4.0 is right in the first case.
- **Cause:** An update was stored as two changes, and [the time that split them](bug-delayed-open-drops-session-from-outlooks.md) could lie between a session's old and new opens.
- **Fix:** An update is one change. `CalendarHistory` matches its sessions with the earlier ones, and keeps each session's revisions with their known times. A session's values come from the revisions that were known at its open, and never change once a run has used it. A correction replaces the latest revision. This also replaces the saved values of begun sessions and the copies for incomplete months.
- **Test:** `CalendarModelTest`, which compares random changes with a model that copies every version, and `CalendarChangeTest.movedSessionIsCountedOnceAndDoesNotKnowALaterClosure`.
- **Cost:** A stored change has the new optional field `correction_end`.
