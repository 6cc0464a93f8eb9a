# A calendar that was added again after a recovery was not stored

- **Found by:** the operator tester, a model.
- **Symptom:** `calendar add` succeeded, but the calendar was absent after a gateway restarted.
- **Cause:** The gateway cached calendars for ever, and skipped the write.
- **Fix:** `CalendarRegistry` reads the catalog for each change and each exact read, and otherwise caches for one second. It caches changed calendars by content instead of by name and count.
- **Test:** `FlowVersionIT.storesALostCalendarAgainAlsoWithOtherSessions`.
- **Cost:** A read of results on an added calendar reads the catalog once more.
