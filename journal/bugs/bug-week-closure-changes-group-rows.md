# A Friday's closure changed published weekly windows of a flow with `key`

- **Found by:** a tester (a model).
- **Symptom:** A window three months before the closure gained a row, so `results verify` failed and evicted windows could not be read.
- **Cause:** The closure joins two weeks. A group whose statistic a state reads kept its row for as many bars as the calendar's longest window has.
- **Fix:** As for [a longer session](bug-calendar-extension-changes-group-rows.md). In version 6, a state extends no row.
- **Test:** `CalendarIndependenceTest.keepsTheOutcomeOfEachFixedWindow`.
- **Cost:** New submissions of such flows get a new id.
