# A closure made a subscriber skip a window

**Found by:** the live tester, a model.

**How it showed:** A subscription with bounds in the past received windows that were one session late.

**Cause:** Only subscriptions with future bounds were checked for calendar changes.

**Fix:** A subscription resumes whenever a change renumbers one of its bounds.

**Test:** `CalendarChangeIT.subscriptionKeepsAPastBoundAfterAClosure`.

**Cost:** None is known.
