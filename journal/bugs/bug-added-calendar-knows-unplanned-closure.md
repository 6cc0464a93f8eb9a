# `calendar update` made an unplanned closure known early

- **Found by:** a tester (a model).
- **Symptom:** After an update with the exchange's actual sessions, which lack 29 and 30 October 2012, `sessions_left_in_month()` was 20 on 1 October instead of the scheduled 22.
- **Cause:** An update of past dates is a correction, which counts as part of the original file. The removal of a forgotten holiday is the same request, and needs the opposite answer: treating it as news [lost a month's window](bug-corrected-calendar-keeps-wrong-month-ends.md).
- **First attempt:** The update listed the removed dates in a note. The value stayed wrong, and could not be corrected after a run.
- **Fix:** The ambiguous update is refused. The error names both remedies: `calendar close` for an unplanned closure, and `--holidays` for the other dates.
- **Test:** `test_update_removes_a_past_date_only_as_a_stated_holiday`.
- **Cost:** A script that removes past dates with an update needs `--holidays`.
- **Not fixed:** A file that is added without the sessions of its closures cannot be told from one with holidays. The manual says to include them.
