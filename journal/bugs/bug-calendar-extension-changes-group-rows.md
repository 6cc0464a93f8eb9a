# A calendar extension changed published windows of a flow with `key`

- **Found by:** a tester (a model).
- **Symptom:** After `calendar update` had appended a longer session, earlier windows of a flow with `key` and `scope = "time_of_day"` had more rows. `results verify` failed, and evicted windows could not be read.
- **Cause:** A group kept its row for `Plan.getHistory` bars after its last value. That is a buffer's size, which counts each session as the longest of the whole calendar.
- **Fix:** In language version 6, `GroupPresence` follows the bars that each operator reads. A stored flow keeps the old rule, with the maxima of the calendar version under which each window was published; see [the decision](../calendar-maxima.md).
- **Test:** `CalendarIndependenceTest.keepsTheOutcomeOfEachFixedWindow` and `givesEachWindowOfAStoredFlowTheRowsOfTheCalendarThatFixedIt`, and `CalendarRecomputationIT`.
- **Cost:** New submissions of such flows get a new id. A definition before version 6 gains the field `row_calendars` once its calendar changes.
