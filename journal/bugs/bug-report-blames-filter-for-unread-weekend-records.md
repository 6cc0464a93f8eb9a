# A report is refused for weekend records that the flow does not read

Open. Its script is `known-bugs/report-blames-filter-for-unread-weekend-records`. A tester, a model, found it in a fix that stays, because the wrong answer that it removed was worse. No repair has been tried.

- **Kind:** broken promise (false refusal). A regression against 7ca87504 and 0.6.0, which both pass the script. c9caf719 repaired it only in part.
- **Promise:** docs/python.md: a report is refused if a filter may have removed rows.
- **Trigger:** a flow with a `filter` that removes nothing, no `calendar`, and `input p keys [...]`, where another key of the dataset trades on weekends. A second input with weekend records, such as news, does the same.
- **Expected:** a report, perhaps with a warning.
- **Happened:** `INVALID_ARGUMENT`, which blames the filter. Its remedy, a calendar, also changes the flow's bars.
- **Cause:** `results._create_record_test` asks for any record of any dataset of the flow, and ignores `keys`.
- **Repeated:** 2 of 2 (the script and a probe). The control passes.
