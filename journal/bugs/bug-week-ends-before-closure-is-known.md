# `window week` used a closure before it was known

**Found by:** a developer, a model, by reading.

**How it showed:** On `XNYS-2000`, a week ended at the close of Monday, 10 September 2001. The rest of that week was closed only on the next day.

**Cause:** Weeks followed the sessions that took place.

**Fix:** In language version 4 that window ends at the next close, on 17 September. A closure that an admin records merges two weeks instead. Here that would renumber all later windows, so that no alias could move from a stored flow to a new version. Runs and readers store `has_scheduled_weeks`, so a stored flow keeps its times. The other late closures of the calendar change the end of no week or month before their announcement.

**Test:** `LanguageVersionTest.endsNoWeekBeforeItsClosureWasKnown`.

**Cost:** Weekly flows on `XNYS-2000` get new ids. An alias with versions of both rules resolves a subscription's start between those two closes by its first version.
