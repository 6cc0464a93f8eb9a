# `calendar update` makes an unplanned closure known early

Open: the update now says so, but the value is unchanged.

- **Found by:** a tester (a model).
- **Symptom:** After an update with the exchange's actual sessions, which lack 29 and 30 October 2012, `sessions_left_in_month()` was 20 on 1 October instead of the scheduled 22.
- **Cause:** An update of past dates is a correction, which counts as part of the original file.
- **Why it is open:** The removal of a forgotten holiday is the same request, and needs the opposite answer. Treating it as news [lost a month's window](bug-corrected-calendar-keeps-wrong-month-ends.md). A refusal would leave no way to make that correction. A fix needs a new input, such as the time of each closure's announcement.
- **Mitigation:** The update lists the past dates that it removes, and the way to record a closure instead.
- **Test:** `test_update_names_the_closures_that_it_backdates`, which also follows that remedy.
- **Cost:** The reply has the new field `notes`.
