# `sessions_left_in_month()` knew a closure before its announcement

**Found by:** the known-bugs tester, a model.

**How it showed:** On 1 October 2012 it gave 20 sessions, although 22 were scheduled.

**Cause:** It counted the calendar's final sessions.

**Fix:** In language version 4 it adds the closures of `XNYS-2000` that were not announced yet: 11 to 14 September 2001, 11 June 2004, and 29 and 30 October 2012. The closures of January 2007, December 2018 and January 2025 were announced before the first session of their months. The dates of the announcements were not checked against a source. The session of 7 June 2004 is taken not to know the closure, which avoids look-ahead if the announcement came earlier.

**Test:** `LanguageVersionTest.countsTheSessionsThatWereScheduledAtTheTime`.

**Cost:** Flows that use the operator on `XNYS-2000` get new ids. [Weeks](bug-week-ends-before-closure-is-known.md) have their own fix.
